"""Saves, empties, renames and deletes a few files that nobody else writes, and reads them back."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

import content
import files
from record import Log

NAMES = ["a.prj", "b.txt", "c.0001.exr", "c.0002.exr"]
MISSING = "missing"


def crash_order(records: Path, machine: str) -> Path:
    """The lab puts a mount's pid here, to have it killed the instant that the next call returns."""
    return records / f"{machine}.crash"


class Loner:
    ROLE = "loner"

    def __init__(self, top: Path, log: Log, seed: str, order: Path) -> None:
        self.folder, self.log, self.random, self.order = top / log.machine, log, Random(seed), order

    def read(self, name: str, action: str = "read") -> str | None:
        with (
            self.log.ending(self.log.begin(action, name)) as call,
            files.closing(os.open(self.folder, os.O_PATH)) as folder,
        ):
            data = files.read_in(folder, name)
            call.result["found"] = MISSING if data is None else content.identify(data)
        return call.result.get("found")

    def change(self, kind: str, leaves: dict[str, str], act: Callable[[], object]) -> None:
        pid = None
        with suppress(FileNotFoundError):
            pid = int(self.order.rename(self.order.with_suffix(".taken")).read_text())
        with self.log.ending(self.log.begin(kind, next(iter(leaves)), leaves=leaves)) as call:
            act()
            if pid:
                call.result["crashed"] = True
                os.kill(pid, signal.SIGKILL)

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 0.2))
        name, other = self.random.sample(NAMES, 2)
        path, found = self.folder / name, self.read(name)
        if found is None or self.read(other) is None:
            return
        kind = self.random.choice(["save", "empty", *["delete", "rename"] * (found != MISSING)])
        if kind == "delete":
            self.change(kind, {name: MISSING}, path.unlink)
        elif kind == "rename":
            self.change(
                kind, {name: MISSING, other: found}, lambda: path.rename(path.with_name(other))
            )
        else:
            data = content.make(self.log.next_id, 2_000) if kind == "save" else b""
            self.change(kind, {name: content.identify(data)}, lambda: path.write_bytes(data))

    def finish(self) -> None:
        for name in NAMES:
            self.read(name, "final-read")
