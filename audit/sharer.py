"""One program of the `sharing` part, until SIGTERM. With --finish it logs what is left instead."""

import signal

from flags import parser
from loner import Loner, crash_order
from mover import Mover
from record import Log
from slots import Counter


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--role", choices=[Counter.ROLE, Loner.ROLE, Mover.ROLE], required=True)
    flags.add_argument("--number", type=int, required=True, help="no two programs have the same")
    flags.add_argument("--finish", action="store_true")
    given = flags.parse_args()
    stopped: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stopped.append(number))
    log = Log(given.records / given.role / str(given.number), given.machine, given.disk)
    seed = f"{given.seed} {given.number}"
    members: dict[str, Counter | Loner | Mover] = {
        Counter.ROLE: Counter(given.project, log, seed, given.number),
        Loner.ROLE: Loner(given.project, log, seed, crash_order(given.records, given.machine)),
        Mover.ROLE: Mover(given.project, log, seed),
    }
    if given.finish:
        members[given.role].finish()
    while not (given.finish or stopped):
        members[given.role].step()


if __name__ == "__main__":
    main()
