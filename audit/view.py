"""Logs what one workstation shows once the faults are over and every queue has drained."""

import os
from pathlib import Path

import layout
from command import report, rushes
from record import Log
from recorder import Recorder, parser


def record_view(project: Path, log: Log) -> None:
    rushes("sync", project)
    recorder = Recorder(project, log, seed="")
    private = [f"private/{path.name}" for path in project.glob("private/*.f?.dat")]
    for path in layout.SHARED + layout.BOOKED + private:
        recorder.read(path, "final-read")
    for conflict in report("conflicts", project):
        path = str(Path(conflict["path"]).relative_to(project))
        with log.ending(log.begin("open-conflicted", path)):
            os.close(os.open(project / path, os.O_WRONLY))


if __name__ == "__main__":
    given = parser(__doc__).parse_args()
    record_view(given.project, Log(given.records, given.machine, given.disk))
