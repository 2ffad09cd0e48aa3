"""Runs each part of the check on a fresh lab, and judges the records. Needs root, to cut links."""

import argparse
import os
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import judge
from lab import Lab
from parts import PARTS
from plants import PLANTS


def record_part(part: str, seed: int, seconds: float, plant: str | None) -> Lab:
    lab = Lab(Path(tempfile.mkdtemp(prefix=f"rushes-audit-{part}-{seed}-")).resolve(), seed)
    try:
        (PLANTS[plant][1] if plant else PARTS[part])(lab, seconds)
    except Exception as error:
        error.add_note(f"its records and logs are in {lab.folder.parent}")
        raise
    finally:
        lab.down()
    return lab


def run_round(parts: list[str], seed: int, seconds: float, plant: str | None) -> bool:
    with ThreadPoolExecutor(len(parts)) as pool:
        runs = {part: pool.submit(record_part, part, seed, seconds, plant) for part in parts}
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
    flags.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    flags.add_argument("--plant", choices=PLANTS, help="misbehave, and pass only if it is caught")
    given = flags.parse_args()
    if given.binary.name != "rushes" or not given.binary.is_file():
        flags.error(f"{given.binary} is not a file named rushes; try target/release/rushes")
    os.environ["PATH"] = f"{given.binary.resolve().parent}:{os.environ['PATH']}"
    seeds = range(given.seed, given.seed + given.rounds)
    parts = [PLANTS[given.plant][0]] if given.plant else given.parts
    if failed := [s for s in seeds if not run_round(parts, s, given.seconds, given.plant)]:
        sys.exit(f"seeds {failed} failed; their folders have the records and the nodes' logs")


if __name__ == "__main__":
    main()
