"""Creates a file under a reservation, and closes it after the end. Run it on one workstation.

Recorders do this too, but by chance, and a short run could miss it.
"""

import time

import layout
from flags import parser
from record import Log
from recorder import TERM_S, Recorder


def create_late(recorder: Recorder) -> None:
    if recorder.reserve(layout.LATE):
        recorder.create_late(layout.LATE, time.monotonic() + TERM_S)


if __name__ == "__main__":
    given = parser(__doc__).parse_args()
    create_late(Recorder(given.project, Log(given.records, given.machine, given.disk), given.seed))
