"""Saves one large new file and waits for its commit: the moment at which to destroy its author.

Stop the workstation's recorder first, as this continues its log.
"""

from pathlib import Path

from record import Log
from recorder import Recorder, parser

RENDER_BYTES = 24 << 20


def commit_render(project: Path, log: Log) -> None:
    recorder = Recorder(project, log, seed="")
    path = f"private/{log.machine}.{log.disk}.{log.calls}.f0.dat"
    recorder.read(path)
    if path in recorder.bases:
        recorder.save(path, size=RENDER_BYTES)
        recorder.sync(path, timeout_s=4)


if __name__ == "__main__":
    given = parser(__doc__).parse_args()
    commit_render(given.project, Log(given.records, given.machine, given.disk))
