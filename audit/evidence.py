"""The logs and the survey of one run, indexed for the checks."""

import json
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime
from pathlib import Path

import content
import record
from history import History, Version
from record import Call, Json
from repeats import mark_recalled, without_copies

READS = ("read", "held-read", "final-read")


def hub_seconds(text: str) -> float:
    """A time in the hub's log. There is one such clock, and it never goes back."""
    return datetime.fromisoformat(text).timestamp()


class Evidence:
    def __init__(
        self, logs: list[list[Call]], survey: Json, verification: Json, losses: Sequence[Json] = ()
    ) -> None:
        self.losses = {(loss["machine"], loss["disk"]): loss for loss in losses}
        self.logs = [log for log in logs if log]
        self.calls = [call for log in logs for call in log]
        self.saves = {call.id: call for call in self.calls if call.action == "save"}
        self.open_sides: list[Json] = survey["open_sides"]
        self.verification = verification
        self.all_histories = [_history(history, self.saves) for history in survey["histories"]]
        mark_recalled(self.all_histories, self.saves, self.is_own)
        self.histories = without_copies(self.all_histories, self.saves, self.is_own)
        self.versions = [version for history in self.histories for version in history.versions]
        self.versions_with: dict[str | None, list[Version]] = defaultdict(list)
        for version in self.versions:
            self.versions_with[version.content].append(version)

    @classmethod
    def load(cls, records: Path) -> "Evidence":
        logs = [record.load(path) for path in sorted(records.glob("*.jsonl"))]
        survey = json.loads((records / "survey.json").read_text())
        verification = json.loads((records / "verify.json").read_text())
        losses = [
            loss for path in records.glob("losses.json") for loss in json.loads(path.read_text())
        ]
        return cls(logs, survey, verification, losses)

    def last_disk(self, machine: str) -> int:
        logged = [log[0].disk for log in self.logs if log[0].machine == machine]
        return max(logged + [disk + 1 for name, disk in self.losses if name == machine])

    def kept_s(self, call: Call, disk: int) -> float:
        """That disk of its machine has what the call's own disk had before this time."""
        lost = (self.losses.get((call.machine, each), {}) for each in range(call.disk, disk))
        return float(min((loss.get("kept_s", 0) for loss in lost), default=math.inf))

    def lost_s(self, call: Call) -> float:
        """The time until which the call's disk was surely in use."""
        if call.disk == self.last_disk(call.machine):
            return math.inf
        return float(self.losses.get((call.machine, call.disk), {}).get("lost_s", 0))

    def is_own(self, save: Call, later: Call) -> bool:
        """Whether the save may be in the queue on the later call's disk."""
        same = save.machine == later.machine and save.disk <= later.disk
        return same and save.started_s < self.kept_s(save, later.disk)

    def calls_before(self, later: Call) -> list[Call]:
        """What a call's disk had been through, in order. A copy cut off the calls under way."""
        copied = [
            call if (call.ended_s or 0) < self.kept_s(call, later.disk) else _cut_off(call)
            for call in self.calls
            if call.disk < later.disk and self.is_own(call, later)
        ]
        log = next(log for log in self.logs if later in log)
        return sorted(copied, key=lambda call: call.disk) + log[: log.index(later)]


def _cut_off(call: Call) -> Call:
    return replace(call, ended_s=None)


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
