"""Repeats tests many times at once, and groups the failures by what they said.

A failure keeps its output and its nodes' logs. Nothing is retried: the exit status is 1 if any run
failed or did not start.
"""

import argparse
import collections
import dataclasses
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TOP = Path(__file__).resolve().parents[2]
LIMIT_S = 600
MIN_FREE_BYTES = 8 << 30


@dataclasses.dataclass
class Test:
    binary: Path
    crate: Path
    name: str


@dataclasses.dataclass
class Run:
    test: str
    seconds: float
    load: int
    cause: str | None


def listed(package: str, target: str, filterset: str) -> list[Test]:
    """Builds the tests, and returns those that match."""
    chosen = ["--lib"] if target == "lib" else ["--test", target]
    command = ["cargo", "nextest", "list", "--locked", "--workspace", *chosen, "-T", "json"]
    command += ["-E", f"package(={package}) & ({filterset})"]
    suites = json.loads(subprocess.check_output(command, cwd=TOP))["rust-suites"].values()
    return [
        Test(Path(suite["binary-path"]), Path(suite["cwd"]), name)
        for suite in suites
        for name, case in suite["testcases"].items()
        if case["filter-match"]["status"] == "matches"
    ]


def cause_of(status: int, output: str) -> str:
    if found := re.search(r"panicked at (\S+):\d+:\n(.*)", output):
        return f"{found[1]}: {re.sub(r'[0-9]+', 'N', found[2])[:110]}"
    if "running 0 tests" in output:
        return "its binary has no such test"
    if "did not panic as expected" in output:
        return "a known bug did not show"
    return f"exit status {status}" + (", after passing" if "test result: ok" in output else "")


def run(test: Test, out: Path) -> Run:
    # A lab's sockets lie below this folder, and a socket's path must be short.
    folder = Path(tempfile.mkdtemp(prefix=""))
    folder.chmod(0o1777)
    limited = ["timeout", "--signal=KILL", str(LIMIT_S), str(TOP / "scripts/apart")]
    began, load = time.monotonic(), round(os.getloadavg()[0])
    with (folder / "output").open("w") as log:
        status = subprocess.call(
            [*limited, test.binary, "--exact", test.name, "--nocapture"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=test.crate,
            env=os.environ | {"TMPDIR": str(folder)},
        )
    done = Run(test.name, round(time.monotonic() - began, 2), load, None)
    output = (folder / "output").read_text(errors="replace")
    if status or "running 1 test" not in output:
        done.cause = cause_of(status, output)
        kept = folder.rename(out / folder.name)
        print(f"FAILED {test.name}: {done.cause}\n    {kept}/output")
    else:
        shutil.rmtree(folder)
    with (out / "runs.jsonl").open("a") as rows:
        rows.write(json.dumps(dataclasses.asdict(done)) + "\n")
    return done


def main() -> None:
    flags = argparse.ArgumentParser(prog="scripts/hunt", description=__doc__)
    flags.add_argument("filterset", help="as nextest's -E, such as 'test(/^locks::/)'")
    flags.add_argument("--package", default="rushes")
    flags.add_argument("--test", default="studio", help="the package's test target, or lib")
    flags.add_argument("--times", type=int, default=100, help="runs of each test")
    flags.add_argument("--at-once", type=int, default=16, help="runs at a time")
    flags.add_argument("--seed", type=int, default=1, help="of the order")
    given = flags.parse_args()

    work = listed(given.package, given.test, given.filterset) * given.times
    if not work:
        sys.exit("no test matches")
    random.Random(given.seed).shuffle(work)
    out = Path(tempfile.mkdtemp(prefix="rushes-hunt-"))

    def run_if_there_is_room(test: Test) -> Run | None:
        return run(test, out) if shutil.disk_usage(out).free > MIN_FREE_BYTES else None

    with ThreadPoolExecutor(given.at_once) as pool:
        runs = [it for it in pool.map(run_if_there_is_room, work) if it]
    totals = collections.Counter(it.test for it in runs)
    failures = collections.Counter((it.test, it.cause) for it in runs if it.cause)
    for (name, cause), count in failures.most_common():
        print(f"{count} of {totals[name]}: {name}\n    {cause}")
    if len(runs) < len(work):
        print(f"{len(work) - len(runs)} runs did not start, as the disk is nearly full")
    print(f"{failures.total()} of {len(runs)} runs failed. The record is in {out}")
    sys.exit(bool(failures) or len(runs) < len(work))


if __name__ == "__main__":
    main()
