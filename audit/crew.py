"""Runs an owner, a walker and a racer on one workstation until SIGTERM, each with its own log.

What they are promised holds under every fault, so run this beside `recorder.py`.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import layout
from flags import parser
from owner import Owner
from racer import Racer
from record import Log
from walker import Walker

MEMBERS: list[tuple[type[Owner | Walker | Racer], str]] = [
    (Owner, layout.WALKS),
    (Walker, layout.WALKS),
    (Racer, layout.RACES),
]
MEAN_PAUSE_S = 0.1


def main() -> None:
    given = parser(__doc__).parse_args()
    stopped: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stopped.append(number))

    def work(kind: type[Owner | Walker | Racer], folder: str) -> None:
        log = Log(given.records / kind.ROLE, given.machine, given.disk)
        member = kind(layout.trials(given.project) / folder, log, f"{given.seed} {log.next_id}")
        while not stopped:
            time.sleep(member.random.expovariate(1 / MEAN_PAUSE_S))
            member.step()

    with ThreadPoolExecutor(len(MEMBERS)) as pool:
        for done in [pool.submit(work, *member) for member in MEMBERS]:
            done.result()


if __name__ == "__main__":
    main()
