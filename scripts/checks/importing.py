#!/usr/bin/env python3
"""Times `rushes import` on small files, or kills it again and again while both sides work.

It prints the figures in journal/catching-up.md. `time` runs against earlier releases too.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

FILES_PER_FOLDER = 100


def run(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True)


def write(path: Path, data: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)


def files_of(top: Path) -> dict[Path, bytes]:
    return {it.relative_to(top): it.read_bytes() for it in sorted(top.rglob("*")) if it.is_file()}


def time_import(binary: str, top: Path, files: int, chance: random.Random) -> None:
    source, show = top / "source", top / "mounts/soho-1/show"
    paths = [source / f"{it // FILES_PER_FOLDER}/f.{it}.txt" for it in range(files)]
    for path in paths:
        write(path, chance.randbytes(int(2 ** chance.uniform(7, 15))))
    os.sync()
    for step in ["first", "again"]:
        began = time.monotonic()
        run(binary, "import", source, show)
        print(f"{step}: {files / (time.monotonic() - began):.0f} files/s")
    assert files_of(show) == files_of(source)


def kill_imports(binary: str, top: Path, files: int, chance: random.Random) -> None:
    """The source changes every file but the desk's. Nothing conflicts, so the outcome is exact."""
    source, show, desk = top / "source", top / "mounts/soho-1/show", top / "mounts/leith-1/show"
    for number in range(files):
        write(source / f"{number % 9}/f{number}", chance.randbytes(99))
    for number in range(9):
        write(source / f"{number}/anchor", b"stays")
        write(source / f"desk/f{number}", b"first")
    command = [binary, "import", "--confirm-deletions", str(source), str(show)]
    began = time.monotonic()
    run(*command)
    span, edits, killed = time.monotonic() - began, {}, 0
    run(binary, "sync", desk)
    for turn in range(40):
        paths = sorted(it for it in source.rglob("f*") if it.parent.name != "desk")
        for number, path in enumerate(chance.sample(paths, files // 4)):
            new = chance.choice(paths).with_name(f"f{turn}-{number}x")
            match chance.randrange(4):
                case 0:
                    path.unlink()
                case 1:
                    path.rename(new)
                case 2:
                    write(path, chance.randbytes(99))
                case _:
                    write(new, chance.randbytes(99))
        path.parent.rename(source / f"moved-{turn}")
        edited = Path(f"desk/f{turn % 9}")
        edits[edited] = (desk / edited).read_bytes() + b"+"
        write(desk / edited, edits[edited])
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as importing:
            with suppress(subprocess.TimeoutExpired):
                assert importing.wait(chance.uniform(0, span)) == 0, f"turn {turn} failed"
            killed += importing.poll() is None
            # So that kills fall in every stage, however long a run takes.
            span *= 1.2 if importing.poll() is None else 0.6
            importing.kill()
    run(binary, "sync", desk)
    subprocess.run(command, check=True)
    run(binary, "sync", desk)
    found, expected = files_of(desk), files_of(source) | edits
    wrong = [it for it in found.keys() | expected.keys() if found.get(it) != expected.get(it)]
    assert not wrong, f"these differ: {wrong}"
    assert json.loads(run(binary, "conflicts", "--json", desk)) == []
    print(f"killed {killed} times; all {len(found)} files are right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=["time", "kill"])
    parser.add_argument("binary")
    parser.add_argument("--files", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lab", default="", help="more flags for `rushes lab up`")
    asked = parser.parse_args()
    binary, top = str(Path(asked.binary).resolve()), Path(tempfile.mkdtemp(prefix="lab-"))
    check = time_import if asked.check == "time" else kill_imports
    try:
        run(binary, "lab", "up", "--dir", top, "--offices", "soho=1,leith=1", *asked.lab.split())
        check(binary, top, asked.files, random.Random(asked.seed))
    finally:
        run(binary, "lab", "down", "--dir", top)
        shutil.rmtree(top)


if __name__ == "__main__":
    main()
