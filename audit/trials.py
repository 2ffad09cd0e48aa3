"""The logs of every program but the recorder, by role."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import record
from record import Call, Json


@dataclass
class Trials:
    logs: dict[str, list[list[Call]]] = field(default_factory=lambda: defaultdict(list))
    # The versions of each frame that was raced for.
    races: dict[str, list[Json]] = field(default_factory=dict)
    # The number of each machine's present disk.
    disks: dict[str, int] = field(default_factory=lambda: defaultdict(int))

    @classmethod
    def load(cls, records: Path) -> "Trials":
        trials = cls()
        for path in sorted(records.rglob("*.jsonl")):
            machine, disk, _ = path.name.rsplit(".", 2)
            trials.disks[machine] = max(trials.disks[machine], int(disk))
            if path.parent != records:
                trials.logs[path.relative_to(records).parts[0]].append(record.load(path))
        if (survey := records / "survey.json").exists():
            trials.races = json.loads(survey.read_text())["races"]
        return trials

    def calls(self, role: str, *actions: str) -> list[Call]:
        every = (call for log in self.logs[role] for call in log)
        return [call for call in every if not actions or call.action in actions]

    def is_owed(self, call: Call) -> bool:
        """Whether it returned, on a disk that was not lost afterwards."""
        return call.succeeded and call.disk == self.disks[call.machine]
