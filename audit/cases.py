"""Plays one desk's part in every scripted case. Run it on three workstations at once, online."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import layout
from desk import DESKS, Desk, Stage
from flags import parser
from record import Log
from scripts import PROGRAMS, SCRIPTS

ROLE = "cases"
AT_ONCE = 8
LIMIT_S = 360


def play(given: argparse.Namespace) -> None:
    case = given.case
    log = Log(given.records / ROLE / case, given.machine, given.disk)
    with log.ending(log.begin("case", case, desk=given.desk)):
        stage = Stage(layout.trials(given.project), case, given.desk, log, given.programs)
        with stage.processes:
            SCRIPTS[case](Desk(stage, "a"), Desk(stage, "b"))


def play_apart(programs: str, case: str) -> None:
    """Programs that share a parent or a grandparent are one script, which gives only one notice.

    So each case has a process of its own, and `timeout` as the parent of that.
    """
    words = [sys.executable, *sys.argv, f"--case={case}", f"--programs={programs}"]
    subprocess.run(["timeout", str(LIMIT_S), *words], check=True)


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--desk", choices=DESKS, required=True)
    flags.add_argument("--case", help=argparse.SUPPRESS)
    flags.add_argument("--programs", type=Path, help=argparse.SUPPRESS)
    given = flags.parse_args()
    if given.case:
        return play(given)
    # TMPDIR may be memory that cannot hold programs.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as programs:
        for name in PROGRAMS:
            shutil.copy(sys.executable, Path(programs, name))
        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(partial(play_apart, programs), SCRIPTS))


if __name__ == "__main__":
    main()
