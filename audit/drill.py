"""Plays one drill on a lab that is up. It is a process of its own, as bases go by process."""

import os
import shutil
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.drilled import ROLE
from drills import DRILLS
from drills.kit import EARLIER, UPGRADE, A, Drill, write_launcher
from flags import parser
from lab import Lab
from record import Log

LIMIT_S = 900
AT_ONCE = 6


def play_all(names: list[str], lab: Lab, _: float) -> None:
    """Side by side, each on a lab of its own. All their logs go to this lab's records."""
    (lab.records / ROLE).mkdir()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        runs = [pool.submit(play, name, number, lab) for number, name in enumerate(names)]
    if errors := [error for run in runs if isinstance(error := run.exception(), Exception)]:
        raise ExceptionGroup("some drills could not be played", errors)


def play(name: str, number: int, whole: Lab) -> None:
    # A lab's sockets lie below its folder, and a socket's path must be short.
    lab = Lab(whole.folder.with_name(str(number)), whole.seed)
    whole.folder.with_name(f"logs-of-{name}").symlink_to(lab.folder / "logs")
    (lab.records / ROLE).symlink_to(whole.records / ROLE)
    plan = DRILLS[name]
    binary = os.environ[EARLIER] if plan.part == UPGRADE else shutil.which("rushes")
    launch = [f"--binary={write_launcher(lab, binary)}"] if plan.launched else []
    try:
        lab.lab("up", *plan.flags, *launch)
        lab.wait(lab.start("drill.py", A, f"--drill={name}"), patience_s=LIMIT_S)
    finally:
        lab.down()
    shutil.rmtree(lab.folder / "disks")
    shutil.rmtree(lab.folder.with_name("scratch"))


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--drill", choices=DRILLS, required=True)
    given = flags.parse_args()
    if DRILLS[given.drill].part == UPGRADE:
        os.environ["PATH"] = f"{Path(os.environ[EARLIER]).parent}:{os.environ['PATH']}"
    log = Log(given.records / ROLE / given.drill, given.drill, 0)
    drill = Drill(Lab(Path(given.records).parent, int(given.seed)), log)
    with log.ending(log.begin("drill", given.drill)) as call:
        try:
            drill.a.mkdir()
            drill.sync()
            DRILLS[given.drill].script(drill)
        except Exception:
            call.error = traceback.format_exc(limit=-3)


if __name__ == "__main__":
    main()
