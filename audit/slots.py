"""Counts up in its own slot of a file that it keeps open, while others do the same in theirs."""

import fcntl
import os
import time
from pathlib import Path
from random import Random

import files
from command import report, rushes
from record import Json, Log

FILES = [f"slots/f{number}.db" for number in range(4)]
SLOTS, SLOT_BYTES = 32, 8
# A workstation's programs go for the same file for this long, so that they share its draft.
TURN_S = 3


def encode(count: int) -> bytes:
    return str(count).rjust(SLOT_BYTES).encode()


def decode(data: bytes) -> list[str]:
    text = data.decode(errors="replace")
    return [text[at : at + SLOT_BYTES].strip() for at in range(0, len(text), SLOT_BYTES)]


def prepare(top: Path) -> None:
    (top / FILES[0]).parent.mkdir()
    for name in FILES:
        (top / name).write_bytes(encode(0) * SLOTS)


class Counter:
    ROLE = "counter"

    def __init__(self, top: Path, log: Log, seed: str, slot: int) -> None:
        self.top, self.log, self.random, self.slot = top, log, Random(seed), slot

    def pause(self, most_s: float) -> None:
        time.sleep(self.random.uniform(0, most_s))

    def step(self) -> None:
        name = Random(f"{self.log.machine} {time.monotonic() // TURN_S}").choice(FILES)
        count, whole = self.log.calls + 1, self.random.random() < 0.6
        call = self.log.begin("count", name, slot=self.slot, count=count, whole=whole)
        with self.log.ending(call):
            self.count(self.top / name, count, whole)
        if call.error == "EBUSY":
            with self.log.ending(self.log.begin("resolve", name)):
                rushes("resolve", self.top / name, "--keep=current")
        self.pause(1)

    def count(self, path: Path, count: int, whole: bool) -> None:
        """Some programs load first and open again to save. Some lock. Some write all back."""
        data = path.read_bytes() if self.random.random() < 0.4 else b""
        self.pause(1 if data else 0)
        with files.closing(os.open(path, os.O_RDWR)) as descriptor:
            if self.random.random() < 0.5:
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            data, at = data or files.read_rest(descriptor), self.slot * SLOT_BYTES
            self.pause(0.5)
            if whole:
                os.pwrite(descriptor, data[:at] + encode(count) + data[at + SLOT_BYTES :], 0)
            else:
                os.pwrite(descriptor, encode(count), at)
            if self.random.random() < 0.3:
                os.fsync(descriptor)
            self.pause(0.3)

    def finish(self) -> None:
        if self.slot:
            return
        for name in FILES:
            with self.log.ending(self.log.begin("history", name)) as call:
                call.result["versions"] = list(map(_with_slots, report("history", self.top / name)))


def _with_slots(version: Json) -> Json:
    return version | {"slots": decode(Path(version["file"]).read_bytes())}
