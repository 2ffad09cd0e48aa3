"""Appends to shared logs under a lock, and reads them under a shared one, once all is healed."""

import fcntl
import os
import time
from collections.abc import Callable
from pathlib import Path

import files
from record import Log

ROLE = "tally"
LOCKS: dict[str, Callable[[int, int], object]] = {"flock": fcntl.flock, "fcntl": fcntl.lockf}
# The holder of a kind's guard adds the same line to both of its pair.
FILES = [f"{kind}.{name}" for kind in LOCKS for name in ("log", "guard", "left", "right")]
TURNS_EACH = 3
PAUSE_S = 0.02


def take_turns(folder: Path, log: Log) -> None:
    for kind in LOCKS:
        for _ in range(TURNS_EACH):
            _open_lock_append(folder, log, kind)
            _read_pair(folder, log, kind)
            _write_pair(folder, log, kind)
            _read_pair(folder, log, kind)


def _open_lock_append(folder: Path, log: Log, kind: str) -> None:
    with (
        log.ending(log.begin("append", f"{kind}.log")) as call,
        files.closing(os.open(folder / call.path, os.O_WRONLY | os.O_APPEND)) as descriptor,
    ):
        time.sleep(PAUSE_S)
        LOCKS[kind](descriptor, fcntl.LOCK_EX)
        os.write(descriptor, f"{call.id}\n".encode())


def _write_pair(folder: Path, log: Log, kind: str) -> None:
    with (
        log.ending(log.begin("append", f"{kind}.left")) as call,
        files.closing(os.open(folder / f"{kind}.guard", os.O_RDWR)) as guard,
    ):
        LOCKS[kind](guard, fcntl.LOCK_EX)
        for half in ("left", "right"):
            path = folder / f"{kind}.{half}"
            path.write_text(f"{path.read_text()}{call.id}\n")
            time.sleep(PAUSE_S)


def _read_pair(folder: Path, log: Log, kind: str) -> None:
    with (
        log.ending(log.begin("shared-read", kind)) as call,
        files.closing(os.open(folder / f"{kind}.guard", os.O_RDONLY)) as guard,
    ):
        # If a call fails, the log shows which.
        call.result["locked"] = False
        LOCKS[kind](guard, fcntl.LOCK_SH)
        call.result["locked"] = True
        for half in ("left", "right"):
            call.result[half] = (folder / f"{kind}.{half}").read_text().split()
            time.sleep(PAUSE_S)


def read_all(folder: Path, log: Log) -> None:
    with log.ending(log.begin("final-tallies", "")) as call:
        call.result = {path.name: path.read_text().split() for path in folder.iterdir()}
