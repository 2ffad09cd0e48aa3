"""The logs and the survey of one run, indexed for the checks."""

import json
from collections import defaultdict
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
    def __init__(self, logs: list[list[Call]], survey: Json, verification: Json) -> None:
        self.logs = [log for log in logs if log]
        self.calls = [call for log in logs for call in log]
        self.saves = {call.id: call for call in self.calls if call.action == "save"}
        self.open_sides: list[Json] = survey["open_sides"]
        self.verification = verification
        self.all_histories = [_history(history, self.saves) for history in survey["histories"]]
        mark_recalled(self.all_histories, self.saves)
        self.histories = without_copies(self.all_histories, self.saves)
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
