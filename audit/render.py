"""Saves one large new file and waits for its commit: the moment at which to destroy its author.

With --read, reads it instead, as a colleague would who is waiting for it.
Stop the workstation's recorder first, as this continues its log.
"""

import time
from pathlib import Path

import layout
from flags import parser
from record import Log
from recorder import Recorder

RENDER_BYTES = 24 << 20
PATIENCE_S = 15


def commit_render(project: Path, log: Log) -> bool:
    recorder = Recorder(project, log, seed="")
    recorder.read(layout.RENDER)
    if layout.RENDER not in recorder.bases:
        return False
    recorder.save(layout.RENDER, size=RENDER_BYTES)
    return recorder.sync(layout.RENDER, timeout_s=4).succeeded


def read_render(project: Path, log: Log) -> None:
    recorder = Recorder(project, log, seed="")
    deadline_s = time.monotonic() + PATIENCE_S
    with log.ending(log.begin("await-render", layout.RENDER)) as call:
        while not call.result.get("content") and time.monotonic() < deadline_s:
            recorder.read(layout.RENDER)
            call.result["content"] = recorder.bases.get(layout.RENDER)
            time.sleep(0.1)


if __name__ == "__main__":
    flags = parser(__doc__)
    flags.add_argument("--read", action="store_true")
    given = flags.parse_args()
    act = read_render if given.read else commit_render
    act(given.project, Log(given.records, given.machine, given.disk))
