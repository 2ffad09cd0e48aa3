"""Runs recorders on a fresh lab under faults, and checks the records. Needs root, to cut links."""

import argparse
import os
import random
import shutil
import sys
import tempfile
from pathlib import Path

import faults
from check import judge
from plants import PLANTS
from studio import MACHINES, Studio


def run_round(seed: int, seconds: float, plant: str | None) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="rushes-audit-")).resolve()
    print(f"seed {seed}, in {folder}", flush=True)
    studio = Studio(folder, seed)
    try:
        studio.up()
        for machine in MACHINES:
            studio.start_recorder(machine)
        if plant:
            PLANTS[plant][0](studio, seconds)
        else:
            faults.inflict(studio, seconds, random.Random(seed))
        studio.finish()
    finally:
        studio.down()
    broken = judge(studio.records)
    passed = PLANTS[plant][1] in broken if plant else not broken
    if plant:
        print(f"the planted bug was {'caught' if passed else 'MISSED'}")
    if passed:
        shutil.rmtree(folder)
    return passed


def main() -> None:
    flags = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    flags.add_argument("binary", type=Path, help="the program to check, named rushes")
    flags.add_argument("--seconds", type=float, default=30, help="of load in each round")
    flags.add_argument("--rounds", type=int, default=1)
    flags.add_argument("--seed", type=int, default=1, help="the first round's")
    flags.add_argument("--plant", choices=PLANTS, help="misbehave, and pass only if it is caught")
    given = flags.parse_args()
    if given.binary.name != "rushes" or not given.binary.is_file():
        flags.error(f"{given.binary} is not a file named rushes; try target/release/rushes")
    os.environ["PATH"] = f"{given.binary.resolve().parent}:{os.environ['PATH']}"
    seeds = range(given.seed, given.seed + given.rounds)
    if failed := [seed for seed in seeds if not run_round(seed, given.seconds, given.plant)]:
        sys.exit(f"seeds {failed} failed; their folders have the records and the nodes' logs")


if __name__ == "__main__":
    main()
