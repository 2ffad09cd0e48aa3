"""Runs each part of the check on a fresh lab, and judges the records. Needs root, to cut links."""

import argparse
import os
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from check import judge
from disasters import DISASTERS
from drill import play_all
from drills import DRILLS
from drills.kit import EARLIER, QUICK, UPGRADE
from lab import CACHE, Lab
from parts import PARTS, USUAL, work_through
from plants import PLANTS
from sharing import sharing
from witness import witness


def record_part(part: str, seed: int, given: argparse.Namespace) -> Lab:
    folder = Path(tempfile.mkdtemp(prefix=f"rushes-audit-{part}-{seed}-")).resolve()
    lab = Lab(folder, seed, given.cache)
    try:
        (PLANTS[given.plant][1] if given.plant else PARTS[part])(lab, given.seconds)
    except Exception as error:
        error.add_note(f"its records and logs are in {lab.folder.parent}")
        raise
    finally:
        lab.down()
    return lab


def run_round(parts: list[str], seed: int, given: argparse.Namespace) -> bool:
    plant = given.plant
    with ThreadPoolExecutor(len(parts)) as pool:
        runs = {part: pool.submit(record_part, part, seed, given) for part in parts}
    all_passed = True
    for part, run in runs.items():
        print(f"== {part}, seed {seed}")
        if error := run.exception():
            traceback.print_exception(error)
            all_passed = False
            continue
        lab = run.result()
        broken = judge(lab.records, [part])
        passed = PLANTS[plant][2] in broken if plant else not broken
        if plant:
            print(f"the planted bug was {'caught' if passed else 'MISSED'}")
        if passed:
            shutil.rmtree(lab.folder.parent)
        else:
            print(f"kept {lab.folder.parent}")
        all_passed &= passed
    return all_passed


def main() -> None:
    flags = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    flags.add_argument("binary", type=Path, help="the program to check, named rushes")
    flags.add_argument("--seconds", type=float, default=30, help="of load in each round")
    flags.add_argument("--rounds", type=int, default=1)
    flags.add_argument("--seed", type=int, default=1, help="the first round's")
    flags.add_argument("--parts", nargs="+", choices=PARTS, default=USUAL)
    flags.add_argument("--drills", nargs="+", choices=DRILLS, metavar="NAME", help="only these")
    flags.add_argument("--disaster", choices=DISASTERS, help="in `work`, `sharing` and `witness`")
    flags.add_argument("--cache", default=CACHE, help="each machine's, in `work` and `sharing`")
    flags.add_argument("--earlier", type=Path, help="the release that `upgrade` starts from")
    flags.add_argument("--plant", choices=PLANTS, help="misbehave, and pass only if it is caught")
    given = flags.parse_args()
    if given.binary.name != "rushes" or not given.binary.is_file():
        flags.error(f"{given.binary} is not a file named rushes; try target/release/rushes")
    os.environ["PATH"] = f"{given.binary.resolve().parent}:{os.environ['PATH']}"
    if given.earlier:
        os.environ[EARLIER] = str(given.earlier.resolve())
    elif UPGRADE in [*given.parts, *(DRILLS[name].part for name in given.drills or [])]:
        flags.error("an upgrade needs --earlier")
    if given.disaster:
        PARTS["work"] = partial(work_through, disaster=given.disaster)
        PARTS["sharing"] = partial(sharing, disaster=given.disaster)
        PARTS["witness"] = partial(witness, disaster=DISASTERS[given.disaster])
    if given.drills:
        given.parts, PARTS[QUICK] = [QUICK], partial(play_all, given.drills)
    seeds = range(given.seed, given.seed + given.rounds)
    parts = [PLANTS[given.plant][0]] if given.plant else given.parts
    if failed := [s for s in seeds if not run_round(parts, s, given)]:
        sys.exit(f"seeds {failed} failed; their folders have the records and the nodes' logs")


if __name__ == "__main__":
    main()
