"""Once the faults are over, takes turns with the other workstations under each kind of lock.

A lock taken offline is only local, and a recorder cannot tell when it is offline. So only these
turns can be held to the promise that locks exclude. Run it on every workstation at once.
"""

import layout
import tallies
from flags import parser
from record import Log
from recorder import Recorder

TURNS_EACH = 3
PATIENCE_S = 60


def take_turns(recorder: Recorder) -> None:
    for kind, path in layout.TURNS.items():
        for _ in range(TURNS_EACH):
            recorder.edit_under_lock(path, kind, PATIENCE_S)


if __name__ == "__main__":
    given = parser(__doc__).parse_args()
    log = Log(given.records, given.machine, given.disk)
    take_turns(Recorder(given.project, log, f"{given.seed} {given.machine}"))
    log = Log(given.records / tallies.ROLE, given.machine, given.disk)
    tallies.take_turns(layout.trials(given.project) / layout.TALLIES, log)
