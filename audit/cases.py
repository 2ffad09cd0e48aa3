"""Plays one desk's part in every scripted case. Run it on three workstations at once, online."""

import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import layout
from desk import DESKS, Desk, Stage
from flags import parser
from record import Log
from scripts import PROGRAMS, SCRIPTS

ROLE = "cases"
AT_ONCE = 8


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--desk", choices=DESKS, required=True)
    given = flags.parse_args()

    def play(case: str) -> None:
        log = Log(given.records / ROLE / case, given.machine, given.disk)
        with log.ending(log.begin("case", case, desk=given.desk)):
            stage = Stage(layout.trials(given.project), case, given.desk, log, Path(programs))
            with stage.processes:
                SCRIPTS[case](Desk(stage, "a"), Desk(stage, "b"))

    # TMPDIR may be memory that cannot hold programs.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as programs:
        for name in PROGRAMS:
            shutil.copy(sys.executable, Path(programs, name))
        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(play, SCRIPTS))


if __name__ == "__main__":
    main()
