"""The logs and the survey of one run, indexed for the checks."""

import json
from collections import defaultdict
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path

import content
import files
import layout
import record
from record import Call, Json

READS = ("read", "held-read", "final-read")
# The checker's own kind, for a side that repeats what a slow save had taken from the name.
RECALLED = "recalled"


def hub_seconds(text: str) -> float:
    """A time in the hub's log. There is one such clock, and it never goes back."""
    return datetime.fromisoformat(text).timestamp()


def may_have_vacated(save: Call) -> bool:
    if save.arguments["style"] not in files.VACATING_STYLES or save.error == "EBUSY":
        return False
    return not save.succeeded or (save.ended_s or 0) - save.started_s >= files.REFILL_S


@dataclass(frozen=True)
class Version:
    path: str
    number: int
    kind: str
    machine: str
    time_s: float
    content: str | None
    error: str | None
    # The hub's time at its file's first version. One batch has one time, so the author's follows.
    born_s: tuple[float, float]

    @property
    def became_current(self) -> bool:
        return self.kind not in ("side", "unfinished", RECALLED)

    @property
    def is_landing(self) -> bool:
        """Whether a save arrived here, as opposed to an earlier content being used again."""
        return self.kind in ("saved", "side")

    @property
    def is_deletion(self) -> bool:
        """Either a plain one, or the side of a conflict that someone chose."""
        return self.became_current and self.content is None

    @property
    def place(self) -> tuple[float, tuple[float, float], int]:
        return self.time_s, self.born_s, self.number

    def precedes(self, other: "Version") -> bool:
        """Orders the versions at a name, even those of successive files.

        An edit can reach a file that has left the name. It has no order against its successor's
        versions until then.
        """
        in_turn = (self.born_s, self.number) < (other.born_s, other.number)
        return in_turn and self.time_s <= other.time_s

    def __str__(self) -> str:
        return f"{self.path} version {self.number} ({self.kind} by {self.machine}: {self.content})"


@dataclass
class History:
    path: str
    live: bool
    versions: list[Version]

    @property
    def current(self) -> list[Version]:
        return [version for version in self.versions if version.became_current]

    @property
    def contents(self) -> list[str]:
        return [version.content for version in self.versions if version.content]


class Evidence:
    def __init__(self, logs: list[list[Call]], survey: Json, verification: Json) -> None:
        self.logs = [log for log in logs if log]
        self.calls = [call for log in logs for call in log]
        self.saves = {call.id: call for call in self.calls if call.action == "save"}
        self.open_sides: list[Json] = survey["open_sides"]
        self.verification = verification
        self.all_histories = [_history(history, self.saves) for history in survey["histories"]]
        _mark_recalled(self.all_histories, self.saves)
        self.histories = _without_copies(self.all_histories, self.saves)
        self.versions = [version for history in self.histories for version in history.versions]
        self.versions_with: dict[str | None, list[Version]] = defaultdict(list)
        for version in self.versions:
            self.versions_with[version.content].append(version)

    @classmethod
    def load(cls, records: Path) -> "Evidence":
        logs = [record.load(path) for path in sorted(records.glob("*.jsonl"))]
        survey = json.loads((records / "survey.json").read_text())
        return cls(logs, survey, json.loads((records / "verify.json").read_text()))

    def was_wiped(self, log: list[Call]) -> bool:
        first = log[0]
        return any(o[0].machine == first.machine and o[0].disk > first.disk for o in self.logs)


def _history(found: Json, saves: dict[str, Call]) -> History:
    first = found["versions"][0]
    save = saves.get(content.author_save(first["content"] or ""))
    born_s = hub_seconds(first["time"]), save.started_s if save else 0
    versions = [
        Version(
            found["path"],
            version["version"],
            version["kind"],
            version["workstation"],
            hub_seconds(version["time"]),
            version["content"],
            version.get("error"),
            born_s,
        )
        for version in found["versions"]
    ]
    return History(found["path"], found["live"], versions)


def _mark_recalled(histories: list[History], saves: dict[str, Call]) -> None:
    """When a slow save meets a newer file, a colleague's save that it took away unread is a side.

    That side is committed with the slow save's, and repeats the last content of an earlier file.
    """
    last_contents = [v for h in histories for v in [v for v in h.current if v.content][-1:]]

    def is_recalled(side: Version, history: History) -> bool:
        return any(
            (last.content, last.machine) == (side.content, side.machine)
            and layout.original(last.path) == layout.original(side.path)
            and last.time_s <= side.time_s
            and all(last is not version for version in history.versions)
            and not (last.number == 1 and _may_overtake(last, saves))
            and any(took_unread(other, side, last) for other in history.versions)
            for last in last_contents
        )

    def took_unread(other: Version, side: Version, last: Version) -> bool:
        refill = saves.get(content.author_save(other.content or ""))
        return (
            refill is not None
            and (other.kind, other.time_s) == ("side", side.time_s)
            # A chosen or restored version names its content's author, not who made it current.
            and (other.machine != last.machine or last.kind != "saved")
            and refill.arguments["style"] in (*files.VACATING_STYLES, files.CREATE)
            and side.content not in (refill.id, refill.arguments["base"])
        )

    for history in histories:
        history.versions = [
            replace(v, kind=RECALLED) if v.kind == "side" and is_recalled(v, history) else v
            for v in history.versions
        ]


def _may_overtake(backup: Version, saves: dict[str, Call]) -> bool:
    """Whether the log shows a backup of a save that may still have been queued beside it.

    Saves of different files do not wait for each other, so such a copy can be committed first.
    A save that could begin a file is left out: the backup might be that very file, moved away.
    """
    copied = saves.get(backup.content or "")
    if not copied or copied.arguments["style"] == files.CREATE or may_have_vacated(copied):
        return False
    return backup.machine == copied.machine and any(
        (save.machine, save.disk) == (copied.machine, copied.disk)
        and (save.arguments["style"], save.arguments["base"]) == ("rename-away", copied.id)
        and files.backup_of(Path(copied.path), save.id) == Path(backup.path)
        for save in saves.values()
    )


def _without_copies(histories: list[History], saves: dict[str, Call]) -> list[History]:
    """Leaves out empty lock files, and temporary files and backups, which would repeat a save.

    A file that was renamed away for good has a backup's name too, and is kept: its content was
    there first. A copy is earlier than its original only if that is a side, or was queued with it.
    """
    left_out = (layout.TEMPORARY_SUFFIX, layout.GUARD, layout.LOCK_FILE)
    named = [h for h in histories if not h.path.endswith(left_out)]

    def is_copy(history: History) -> bool:
        if not history.path.endswith(layout.BACKUP_SUFFIX) or len(history.contents) != 1:
            return False
        first = history.versions[0]
        overtakes = _may_overtake(first, saves)
        return any(
            version.content == first.content
            and version.kind != RECALLED
            and (
                version.time_s <= first.time_s
                or version.kind == "side"
                or (overtakes and version.kind == "saved" and version is not other.versions[0])
            )
            for other in named
            if other is not history
            for version in other.versions
        )

    return [history for history in named if not is_copy(history)]
