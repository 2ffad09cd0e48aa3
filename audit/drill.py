"""Plays one drill on a lab that is up. It is a process of its own, as bases go by process."""

import os
import shutil
import traceback
from pathlib import Path

from checks.drilled import ROLE
from drills import DRILLS
from drills.kit import EARLIER, UPGRADE, A, Drill, write_launcher
from flags import parser
from lab import Lab
from record import Log

LIMIT_S = 900


def play_all(names: list[str], lab: Lab, _: float) -> None:
    """One after another, each on a new lab in the same folder."""
    for name in names:
        plan = DRILLS[name]
        binary = os.environ[EARLIER] if plan.part == UPGRADE else shutil.which("rushes")
        launch = [f"--binary={write_launcher(lab, binary)}"] if plan.launched else []
        lab.lab("up", *plan.flags, *launch)
        lab.wait(lab.start("drill.py", A, f"--drill={name}"), patience_s=LIMIT_S)
        lab.lab("down")
        shutil.copytree(lab.folder / "logs", lab.folder.parent / "logs" / name)
        shutil.rmtree(lab.folder.parent / "scratch")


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
