#!/usr/bin/env python3
"""Times locks and handoffs in an office without the hub, and what listing ahead costs. Needs root.

It prints the figures in journal/cut-office.md. With an empty --ports, it runs earlier releases too.
"""

import argparse
import fcntl
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

LOCKS = 100
FOLDERS, FILES = 100, 100
IDLE_SECONDS = 5
HANDOFFS = 20
MIB = 1 << 20


class Lab:
    def __init__(self, binary: str, folder: str, desks: int) -> None:
        self.binary, self.folder = binary, folder
        self.desks = [f"soho-{number + 1}" for number in range(desks)]

    def run(self, *arguments: str) -> str:
        return subprocess.check_output([self.binary, *arguments], text=True)

    def do(self, verb: str, *arguments: str) -> None:
        self.run("lab", verb, "--dir", self.folder, *arguments)

    def path(self, desk: str, rest: str = "") -> Path:
        return Path(self.folder, "mounts", desk, rest)

    def sync(self, desk: str) -> None:
        self.run("sync", str(self.path(desk)))

    def wait(self, desk: str, is_ready: Callable[[dict[str, Any]], bool]) -> None:
        deadline = time.monotonic() + 120
        while not is_ready(json.loads(self.run("status", "--json", str(self.path(desk))))):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{desk} never got ready")
            time.sleep(0.5)

    def on_each(self, work: Callable[[str], object]) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(work, self.desks))

    def cpu_seconds(self) -> dict[str, float]:
        nodes = json.loads(Path(self.folder, "lab.json").read_text())["nodes"]
        return {node["name"]: cpu_seconds(node["pid"]) for node in nodes}


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def office(binary: str, desks: int, *links: str) -> Iterator[Lab]:
    """Each desk has read `film/work/cut`, which another office made."""
    lab = Lab(binary, tempfile.mkdtemp(prefix="lab-"), desks)
    try:
        offices = f"soho={desks},leith=1"
        lab.do("up", "--offices", offices, "--hubs", "1", "--cache", "64MiB", *links)
        lab.path("leith-1", "film/work").mkdir(parents=True)
        lab.path("leith-1", "film/work/cut").write_text("cut")
        lab.sync("leith-1")
        lab.on_each(lab.sync)
        lab.on_each(lambda desk: lab.path(desk, "film/work/cut").read_bytes())
        lab.on_each(lambda desk: lab.wait(desk, lambda it: it["office_machines"] == desks))
        yield lab
    finally:
        lab.do("down")
        shutil.rmtree(lab.folder)


def milliseconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return (time.perf_counter() - began) * 1000


def time_locks(binary: str, colleagues: int) -> None:
    with office(binary, colleagues + 1) as lab:
        lab.do("kill", "hub-1")
        lab.on_each(lambda desk: lab.wait(desk, lambda it: not it["online"]))
        time.sleep(1)
        work = lab.path("soho-1", "film/work")

        def create(number: int) -> float:
            made: list[int] = []
            flags = os.O_CREAT | os.O_EXCL | os.O_WRONLY
            taken = milliseconds(lambda: made.append(os.open(work / f"{number}.lck", flags)))
            os.close(made[0])
            return taken

        def flock() -> float:
            with (work / "cut").open("rb") as file:
                return milliseconds(partial(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB))

        first, *names = [create(number) for number in range(LOCKS)]
        flocks = [flock() for _ in range(LOCKS)]
        print(f"{colleagues} colleagues, ms: first {first:.2f}", end="")
        for kind, times in (("name", names), ("flock", flocks)):
            print(f", {kind} {statistics.median(times):.2f} (worst {max(times):.2f})", end="")
        if colleagues:
            lab.do("pause", "soho-2")
            print(f", one silent {create(LOCKS):.0f} then {create(LOCKS + 1):.2f}", end="")
            lab.do("resume", "soho-2")
        print(flush=True)


def time_handoffs(binary: str, port: str) -> None:
    with office(binary, 2, "--uplink", "1gbit", "--lan", port) as lab:
        lab.on_each(lambda desk: lab.wait(desk, lambda it: it["colleagues"]))
        lab.do("cut", "soho")
        lab.on_each(lambda desk: lab.wait(desk, lambda it: not it["online"]))
        own = lab.path("soho-1", "film/work")
        shown = lab.path("soho-2", ".rushes-office/soho-1/film/work")

        def wait_for(text: str) -> None:
            while (shown / "cut").read_text() != text:
                time.sleep(0.001)

        def hand_off(text: str) -> float:
            (own / "cut").write_text(text)
            return milliseconds(partial(wait_for, text))

        def read(names: list[str]) -> None:
            for name in names:
                with (shown / name).open("rb", buffering=0) as file:
                    while file.read(MIB):
                        pass

        times = [hand_off(f"cut {number}") for number in range(HANDOFFS)]
        print(
            f"{port}: a save shows in {statistics.median(times):.0f} ms, {max(times):.0f} at worst"
        )
        for count, mib in ((1, 384), (48, 8)):
            names, piece = [f"{mib}.{number:04}.dpx" for number in range(count)], os.urandom(MIB)
            for name in names:
                (own / name).write_bytes(piece * mib)
            time.sleep(1)
            rate = count * mib * MIB * 8 / milliseconds(partial(read, names)) / 1e6
            assert all((shown / name).read_bytes() == piece * mib for name in names)
            print(f"{port}: {count} x {mib} MiB at {rate:.2f} Gbit/s", flush=True)


def time_listing(binary: str, desks: int) -> None:
    with office(binary, desks) as lab:
        folders = [f"film/shots/{number}" for number in range(FOLDERS)]

        def save(folder: str, names: range) -> None:
            lab.path("leith-1", folder).mkdir(parents=True, exist_ok=True)
            for name in names:
                lab.path("leith-1", f"{folder}/{name}.exr").write_text("frame")

        def save_all(names: range) -> None:
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(partial(save, names=names), folders))
            lab.sync("leith-1")

        def read_and_list() -> None:
            for folder in folders:
                lab.path("soho-1", f"{folder}/0.exr").read_bytes()
            for desk in lab.desks:
                lab.wait(desk, lambda it: it.get("folders_listed_ahead", FOLDERS + 1) > FOLDERS)

        save_all(range(FILES))
        for phase, work in (
            ("listing", read_and_list),
            (f"{IDLE_SECONDS} s idle", partial(time.sleep, IDLE_SECONDS)),
            (f"{10 * FOLDERS} saves", partial(save_all, range(FILES, FILES + 10))),
        ):
            before = lab.cpu_seconds()
            taken = milliseconds(work) / 1000
            used = {name: now - before[name] for name, now in lab.cpu_seconds().items()}
            desk = statistics.mean(used[name] for name in lab.desks[1:])
            print(f"{phase}: {taken:.1f} s; CPU s: hub {used['hub-1']:.2f}, a desk {desk:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/rushes")
    parser.add_argument("--colleagues", type=int, nargs="*", default=[0, 1, 19])
    parser.add_argument("--listers", type=int, default=20, help="desks; 0 leaves that out")
    parser.add_argument("--ports", nargs="*", default=["1gbit", "10gbit"], help="for handoffs")
    arguments = parser.parse_args()
    for port in arguments.ports:
        time_handoffs(arguments.binary, port)
    for colleagues in arguments.colleagues:
        time_locks(arguments.binary, colleagues)
    if arguments.listers:
        time_listing(arguments.binary, arguments.listers)


if __name__ == "__main__":
    main()
