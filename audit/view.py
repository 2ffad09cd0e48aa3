"""Logs what one workstation shows once the faults are over and every queue has drained."""

import os
from pathlib import Path

import layout
import tallies
from command import report, rushes
from flags import parser
from racer import Racer
from record import Log
from recorder import Recorder
from walker import Walker


def record_view(project: Path, log: Log) -> None:
    rushes("sync", project)
    recorder = Recorder(project, log, seed="")
    private = [f"private/{path.name}" for path in project.glob("private/*.f?.dat")]
    for path in [*layout.COMMON, *layout.TURNS.values(), layout.RENDER, *private]:
        recorder.read(path, "final-read")
    with log.ending(log.begin("final-listing", layout.TREES)) as call:
        found = (project / layout.TREES).rglob("*")
        call.result["paths"] = sorted(str(path.relative_to(project)) for path in found)
    for conflict in report("conflicts", project):
        path = str(Path(conflict["path"]).relative_to(project))
        with log.ending(log.begin("open-conflicted", path)):
            os.close(os.open(project / path, os.O_WRONLY | os.O_CREAT))


def record_trials(trials: Path, records: Path, machine: str, disk: int) -> None:
    rushes("sync", trials)
    Walker(trials / layout.WALKS, Log(records / Walker.ROLE, machine, disk), "").walk_all()
    Racer(trials / layout.RACES, Log(records / Racer.ROLE, machine, disk), "").read_all()
    tallies.read_all(trials / layout.TALLIES, Log(records / tallies.ROLE, machine, disk))


if __name__ == "__main__":
    given = parser(__doc__).parse_args()
    record_view(given.project, Log(given.records, given.machine, given.disk))
    record_trials(layout.trials(given.project), given.records, given.machine, given.disk)
