"""Runs the crowd on Rushes and its rivals over the same shaped links, and plots the result.

The default links are a quarter of 1 and 10 Gbit/s, because one machine has not the cores to play 80
workstations at the full rate.
"""

import argparse
import json
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, replace
from pathlib import Path

from lab import Setup, empty_lab, run
from plot import Run, draw
from systems import RIVALS

MIB = 1 << 20


def measure(setup: Setup, readers: int, rivals: list[str]) -> Iterator[Run]:
    flags = [f"--readers={readers}", "--case=file", *setup.link_flags()]
    noise = [f"--size={setup.size_bytes}", f"--seed={setup.seed}"]
    flags += [f"--pictures={setup.pictures}"] if setup.pictures else noise
    report = json.loads(run(setup.rushes, "lab", "bench", "crowd", "--json", *flags))
    floor_seconds: float = report["floor_seconds"]

    def result(system: str, seconds: float, uplink_bytes: int) -> Run:
        over_size = uplink_bytes / setup.size_bytes
        return Run(system, readers, seconds, seconds / floor_seconds, over_size)

    yield result("rushes", report["file"]["slowest_seconds"], report["file"]["uplink_bytes"])
    for rival in rivals:
        with empty_lab(setup, readers) as lab:
            before = lab.uplink_bytes()
            seconds = RIVALS[rival](lab)
            yield result(rival, seconds, lab.uplink_bytes() - before)


def with_pictures(setup: Setup, source: Path, movie_format: str, folder: Path) -> Setup:
    flags = [f"--pictures={source}", f"--format={movie_format}", f"--size={setup.size_bytes}"]
    run(setup.rushes, "lab", "footage", folder, *flags)
    setup = replace(setup, pictures=folder)
    if sum(path.is_file() for path in folder.rglob("*")) != 2 or "/" in setup.movie:
        raise SystemExit("the rivals read one file: name one movie, or stills and a movie's format")
    return replace(setup, size_bytes=(folder / setup.movie).stat().st_size)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rushes", type=Path, required=True, help="the binary")
    parser.add_argument("--readers", type=int, nargs="+", default=[1, 4, 16, 40, 80], help="crowds")
    parser.add_argument("--rivals", nargs="*", choices=RIVALS, default=[*RIVALS], help="to run")
    parser.add_argument("--size-mib", type=int, default=128, help="the size of the movie")
    parser.add_argument("--pictures", type=Path, help="stills or a movie, in place of noise")
    parser.add_argument("--format", default="v210", help="to make from stills; as-is for a movie")
    parser.add_argument("--uplink", default="250mbit", help="the office's uplink")
    parser.add_argument("--lan", default="2.5gbit", help="each machine's port")
    parser.add_argument("--rounds", type=int, default=1, help="runs of each system and crowd")
    parser.add_argument("--plot", type=Path, default=Path("docs/crowd.svg"), help="to write")
    parser.add_argument("--earlier", type=Path, help="printed lines of other runs, to plot too")
    options = parser.parse_args()

    setup = Setup(options.rushes.resolve(), options.size_mib * MIB, options.uplink, options.lan, 0)
    made = tempfile.TemporaryDirectory(prefix="rushes-pictures-")
    if options.pictures:
        setup = with_pictures(setup, options.pictures, options.format, Path(made.name))
    if (max(options.readers) + 4) * setup.size_bytes > shutil.disk_usage(
        tempfile.gettempdir()
    ).free:
        parser.error("every reader keeps a copy: lower --size-mib, or set TMPDIR to a larger disk")
    earlier = options.earlier.read_text().splitlines() if options.earlier else []
    runs = [Run(**json.loads(line)) for line in earlier]
    for seed in range(1, options.rounds + 1):
        for readers in options.readers:
            for result in measure(replace(setup, seed=seed), readers, options.rivals):
                print(json.dumps(asdict(result)), flush=True)
                runs.append(result)
    links = f"{options.uplink}/s uplink, {options.lan}/s ports"
    draw(runs, f"A room reads one cold {setup.size_bytes // MIB} MiB movie ({links})", options.plot)


if __name__ == "__main__":
    main()
