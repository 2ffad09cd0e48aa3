"""One program of `sharing`, `witness` or `salvage`, until SIGTERM.

With --finish it logs what is left instead.
"""

import signal
from collections.abc import Callable

from clerk import Clerk
from flags import parser
from holder import FileHolder, Holder
from intruder import Intruder
from loner import Loner, crash_order
from mover import Mover
from record import Log
from slots import Counter

Member = Counter | Loner | Mover | Clerk | Intruder | Holder
MEMBERS: list[type[Member]] = [Counter, Loner, Mover, Clerk, Intruder, Holder, FileHolder]


def main() -> None:
    kinds = {kind.__name__: kind for kind in MEMBERS}
    flags = parser(__doc__)
    flags.add_argument("--kind", choices=kinds, required=True)
    flags.add_argument("--number", type=int, required=True, help="no two programs have the same")
    flags.add_argument("--finish", action="store_true")
    given = flags.parse_args()
    stopped: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stopped.append(number))
    kind = kinds[given.kind]
    log = Log(given.records / kind.ROLE / str(given.number), given.machine, given.disk)
    extras: dict[type[Member], list[object]] = {
        Counter: [given.number],
        Loner: [crash_order(given.records, given.machine)],
    }
    make: Callable[..., Member] = kind
    member = make(given.project, log, f"{given.seed} {given.number}", *extras.get(kind, []))
    if given.finish:
        member.finish()
    while not (given.finish or stopped):
        member.step()


if __name__ == "__main__":
    main()
