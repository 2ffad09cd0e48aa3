#!/usr/bin/env python3
"""Crashes and restarts mounts at random under players, shells, listers, lockers and writers.

It fails on a wrong byte, a second holder of a lock, a lost save that `close` confirmed, half a file
in place of a whole one, a hang, or a failed call that docs/upgrading.md does not allow. A failure
keeps the logs, and every call in `records`. It prints the figures in journal/testing-takeover.md.
"""

import argparse
import fcntl
import json
import mmap
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from functools import partial
from itertools import count
from pathlib import Path

from cut_office import Lab

PAGE = 4096
REEL_PAGES, SAVE_PAGES, READ_PAGES = 512, 48, 16
LISTED = sorted(f"frame.{number:04}.{'x' * 80}" for number in range(400))
DESKS, COLLEAGUE = ["soho-1", "soho-2", "soho-3"], "leith-1"
STYLES = ["new", "in-place", "truncate", "append", "rename", "shell"]
HANG_SECONDS = 20
CRASH_WINDOW_SECONDS = 62  # A third crash within a minute mounts afresh.


@dataclass
class Call:
    who: str
    desk: str
    what: str
    began: float
    ended: float = 0
    sent: str = ""
    got: str = ""
    error: str = ""
    wrong: str = ""


@dataclass
class Program:
    name: str
    desk: str
    top: Path
    until: float
    chance: random.Random

    @property
    def show(self) -> Path:
        return self.top / "mounts" / self.desk / "show"

    def rounds(self) -> Iterator[int]:
        for number in count(1):
            if time.monotonic() > self.until:
                return
            yield number

    def rest(self, most: float) -> None:
        time.sleep(self.chance.uniform(0, most))

    @contextmanager
    def call(self, what: str, sent: object = "") -> Iterator[Call]:
        call = Call(self.name, self.desk, what, time.monotonic(), sent=str(sent))
        try:
            yield call
        except OSError as error:
            call.error = str(error)
        call.ended = time.monotonic()
        with (self.top / "records" / self.name).open("a") as record:
            print(json.dumps(asdict(call)), file=record)


def content(name: str, version: int, pages: int, first: int = 0) -> bytes:
    labels = (f"{name} {version} {page} ".encode() for page in range(first, first + pages))
    return b"".join(it + random.Random(it).randbytes(PAGE - len(it)) for it in labels)


def version_of(data: bytes) -> int:
    words = data[:80].split(b" ")
    return int(words[1]) if len(words) > 2 and words[1].isdigit() else -1


@contextmanager
def opened(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_pages(way: str, file: int, mapping: mmap.mmap, first: int) -> bytes:
    if way == "mapped":
        return mapping[first * PAGE : (first + READ_PAGES) * PAGE]
    with mmap.mmap(-1, READ_PAGES * PAGE) as aligned:
        return aligned[: os.preadv(file, [aligned], first * PAGE)]


def play(way: str, me: Program) -> None:
    seen: dict[str, int] = {}
    for _ in me.rounds():
        name, version = me.chance.choice(["reel-a", "reel-b"]), None
        flags = os.O_DIRECT if way == "direct" else 0
        with me.call("play", name), opened(me.show / name, flags) as file:
            mapping = mmap.mmap(file if way == "mapped" else -1, REEL_PAGES * PAGE, prot=1)
            for _ in range(me.chance.randrange(5, 80)):
                first = me.chance.randrange(REEL_PAGES - READ_PAGES)
                if me.chance.random() < 0.2:
                    mapping.madvise(mmap.MADV_DONTNEED)
                    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
                with me.call("read", f"{name} {first}") as call:
                    data = read_pages(way, file, mapping, first)
                    call.got = str(version_of(data))
                    version = version_of(data) if version is None else version
                    if data != content(name, version, READ_PAGES, first):
                        call.wrong = f"{len(data)} bytes that are not version {version}"
                    elif version < seen.get(name, 0):
                        call.wrong = f"older than version {seen[name]}"
                    seen[name] = version
                me.rest(0.08)
            mapping.close()


def replace_reels(me: Program) -> None:
    for version in me.rounds():
        name = me.chance.choice(["reel-a", "reel-b"])
        save(me, me.chance.choice(["rename", "truncate"]), name, version, REEL_PAGES)
        me.rest(3)


def work_in_folder(me: Program) -> None:
    folder = me.show / "deep/er"
    os.chdir(folder)
    for _ in me.rounds():
        with me.call("shell") as call:
            call.got = shell("/bin/pwd && ls && cat note ../er/note")
            if call.got != f"{folder}\nnote\nhello\nhello\n":
                call.wrong = "another folder"
        me.rest(0.5)


def list_slowly(me: Program) -> None:
    for _ in me.rounds():
        with me.call("list") as call, os.scandir(me.show / "frames") as entries:
            names = []
            for entry in entries:
                names.append(entry.name)
                me.rest(0.01)
            call.got = str(len(names))
            if sorted(names) != LISTED:
                call.wrong = "other names"


def take_turns(kind: str, me: Program) -> None:
    lock = fcntl.flock if kind == "flock" else fcntl.lockf
    for _ in me.rounds():
        with me.call("lock", kind) as call, opened(me.show / kind, os.O_RDWR) as file:
            lock(file, fcntl.LOCK_EX)
            call.got = "locked"
            with me.call("hold", kind):
                me.rest(1)
                os.pread(file, 1, 0)
        me.rest(0.2)


def shell(script: str, *arguments: object) -> str:
    command = ["bash", "-c", script, "shell", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise OSError(done.stderr)
    return done.stdout


def save(me: Program, style: str, name: str, version: int, pages: int) -> None:
    path, data = me.show / name, content(name, version, pages)
    halves = data[: len(data) // 2], data[len(data) // 2 :]
    with me.call("save", f"{name} {version}"):
        if style == "shell":
            parts = [me.top / f"{name}.{it}" for it in range(2)]
            for part, half in zip(parts, halves, strict=True):
                part.write_bytes(half)
            shell('{ cat "$1" && sleep 0.4 && cat "$2"; } > "$3"', *parts, path)
            return
        target = path.with_name(f".{name}.{version}.tmp") if style == "rename" else path
        flags = {"in-place": 0, "append": os.O_APPEND}.get(style, os.O_CREAT | os.O_TRUNC)
        with opened(target, os.O_WRONLY | flags) as file:
            for half in halves:
                assert os.write(file, half) == len(half)
                me.rest(0.5)
        if style == "rename":
            target.rename(path)


def write(style: str, me: Program) -> None:
    for version in me.rounds():
        name = f"{me.name}-{version}" if style == "new" else me.name
        save(me, style, name, version, 2 if style == "append" else SAVE_PAGES)
        me.rest(0.5)


def strike(lab: Lab, me: Program, crash_share: float) -> None:
    crashes: dict[str, list[float]] = {desk: [] for desk in [*DESKS, COLLEAGUE]}
    for _ in me.rounds():
        me.rest(1.2)
        me.desk = me.chance.choice(list(crashes))
        recent = sum(it > time.monotonic() - CRASH_WINDOW_SECONDS for it in crashes[me.desk])
        if me.chance.random() < crash_share and recent < 2:
            with me.call("crash"):
                shell('"$@"', lab.binary, "lab", "crash", "--dir", lab.folder, me.desk)
            crashes[me.desk].append(time.monotonic())
        else:
            with me.call("restart"):
                shell('"$@"', lab.binary, "restart", lab.path(me.desk))


def prepare(lab: Lab) -> None:
    show = lab.path(COLLEAGUE, "show")
    (show / "deep/er").mkdir(parents=True)
    (show / "deep/er/note").write_text("hello\n")
    (show / "frames").mkdir()
    for name in [*(f"frames/{it}" for it in LISTED), "flock", "fcntl"]:
        (show / name).write_text("x")
    for name in ["reel-a", "reel-b"]:
        (show / name).write_bytes(content(name, 0, REEL_PAGES))
    for desk in [COLLEAGUE, *DESKS]:
        lab.sync(desk)
    for desk in DESKS:
        for style in STYLES[1:]:
            name, pages = f"{desk}-{style}", 2 if style == "append" else SAVE_PAGES
            lab.path(desk, f"show/{name}").write_bytes(content(name, 0, pages))


def load(lab: Lab, seed: int, seconds: float, crash_share: float) -> Iterator[str]:
    works: dict[str, Callable[[Program], None]] = {"cwd": work_in_folder, "list": list_slowly}
    works |= {it: partial(play, it) for it in ["plain", "direct", "mapped"]}
    works |= {it: partial(take_turns, it) for it in ["flock", "fcntl"]}
    works |= {it: partial(write, it) for it in STYLES}
    cast = [(desk, name, work) for desk in DESKS for name, work in works.items()]
    cast.append((COLLEAGUE, "reels", replace_reels))
    cast.append((COLLEAGUE, "faults", partial(strike, lab, crash_share=crash_share)))
    until, processes = time.monotonic() + seconds, []
    for desk, part, work in cast:
        name = f"{desk}-{part}"
        me = Program(name, desk, Path(lab.folder), until, random.Random(f"{seed} {name}"))
        processes.append(multiprocessing.Process(target=work, args=[me], name=name, daemon=True))
        processes[-1].start()
    for process in processes:
        process.join(max(0, until + HANG_SECONDS - time.monotonic()))
        if process.exitcode is None:
            yield f"{process.name} hangs"
            process.kill()
        elif process.exitcode:
            yield f"{process.name} ended with {process.exitcode}"


def overlap(one: Call, other: Call) -> bool:
    return one.desk == other.desk and one.began < other.ended and other.began < one.ended


def check_calls(calls: list[Call]) -> Iterator[str]:
    crashes = [it for it in calls if it.what == "crash"]
    opens = [it for it in calls if it.what == "lock"]
    for call in calls:
        # A holder opened its file to write before it waited. The lock itself must not fail.
        around = (it for it in opens if it.who == call.who and overlap(it, call))
        span = next(around, call) if call.what == "hold" else call
        crashed = any(overlap(span, it) for it in crashes)
        is_writer = call.what in ["save", "hold"] or (call.what == "lock" and call.got == "locked")
        excused = is_writer and crashed and "Input/output error" in call.error
        if call.wrong or (call.error and not excused):
            yield f"{call}, {'across' if crashed else 'with no'} crash"
        if call.ended - call.began > HANG_SECONDS and call.what != "lock":
            yield f"{call} took too long"
    for kind in ["flock", "fcntl"]:
        holds = [it for it in calls if it.what == "hold" and it.sent == kind]
        holds.sort(key=lambda it: it.began)
        for one, following in zip(holds, holds[1:], strict=False):
            if following.began < one.ended:
                yield f"two holders: {one} and {following}"


def check_file(lab: Lab, name: str, confirmed: list[int]) -> list[str]:
    path = lab.path(COLLEAGUE, f"show/{name}")
    if not path.exists():
        return [f"{name} is lost"] if confirmed else []
    now, pages = path.read_bytes(), REEL_PAGES if "reel" in name else SAVE_PAGES
    if "-new-" in name:
        is_right = not confirmed or now == content(name, confirmed[0], pages)
        return [] if is_right else [f"{name} is not what was saved"]
    if name.endswith("append"):
        kept = [version_of(now[it:][:80]) for it in range(0, len(now), 2 * PAGE)]
        is_whole = now == b"".join(content(name, it, 2) for it in sorted(set(kept)))
        faults = [] if is_whole else [f"{name} has part of an append"]
    else:
        kept, faults = [], []
        for version in json.loads(lab.run("history", "--json", str(path))):
            if version["kind"] == "saved":
                data = Path(version["file"]).read_bytes()
                kept.append(version_of(data))
                if data != content(name, kept[-1], pages):
                    faults.append(f"half a file was current: {version}")
        if kept != sorted(kept) or now != content(name, kept[-1], pages):
            faults.append(f"{name} ends at {version_of(now)}, after {kept}")
    return faults + [f"{name} lost save {it}" for it in confirmed if it not in kept]


def check_saves(lab: Lab, calls: list[Call]) -> Iterator[str]:
    for desk in [*DESKS, COLLEAGUE]:
        lab.sync(desk)
    confirmed: dict[str, list[int]] = {}
    for call in (it for it in calls if it.what == "save"):
        name, version = call.sent.split()
        confirmed.setdefault(name, []).extend([] if call.error else [int(version)])
    with ThreadPoolExecutor(8) as pool:
        for faults in pool.map(partial(check_file, lab), confirmed, confirmed.values()):
            yield from faults
    for conflict in json.loads(lab.run("conflicts", "--json", str(lab.path(COLLEAGUE, "show")))):
        yield f"a conflict, though each file has one author: {conflict}"


def report(calls: list[Call]) -> None:
    print("calls:", dict(Counter(it.what for it in calls)))
    print("failed:", dict(Counter(it.what for it in calls if it.error)))
    reads = [it for it in calls if it.what == "read"]
    for kind in ["crash", "restart"]:
        faults = [it for it in calls if it.what == kind]
        pauses = [it.ended - it.began for it in reads if any(overlap(it, at) for at in faults)]
        print(f"a player's longest pause at a {kind}: {max(pauses, default=0):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=35)
    parser.add_argument("--crash-share", type=float, default=0.2)
    parser.add_argument("--passthrough", default="fast")
    asked = parser.parse_args()
    top = Path(tempfile.mkdtemp(prefix="lab-"))
    lab = Lab(str(Path(asked.binary).resolve()), str(top), len(DESKS))
    faults: list[str] = []
    try:
        studio = "--offices soho=3,leith=1 --cache 256MiB"
        lab.do("up", *studio.split(), f"--mount-arg=--passthrough={asked.passthrough}")
        (top / "records").mkdir()
        prepare(lab)
        faults += load(lab, asked.seed, asked.seconds, asked.crash_share)
        lines = [it for file in (top / "records").iterdir() for it in file.read_text().splitlines()]
        calls = [Call(**json.loads(it)) for it in lines]
        report(calls)
        faults += check_calls(calls)
        faults += check_saves(lab, calls)
    finally:
        print(*faults, sep="\n")
        lab.do("down")
    if faults:
        sys.exit(f"{len(faults)} faults; the records are in {top}")
    shutil.rmtree(top)


if __name__ == "__main__":
    main()
