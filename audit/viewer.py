"""Streams one reel once, as fast as it comes, and logs a digest of every piece.

It prints a line once it is under way. From then on, no read may fail for any outage of the
stores, the uplink or a cable that is shorter than 30 s.
"""

import mmap
import os
import time
from pathlib import Path

import files
import layout
from command import rushes
from flags import parser
from footage import PIECE_BYTES, REELS, digest
from record import Call, Log

ROLE = "viewer"
WAYS = ["forwards", "backwards", "mapped"]


class Viewer:
    def __init__(self, folder: Path, log: Log, way: str) -> None:
        self.folder, self.log, self.way = folder, log, way
        self.step = -1 if way == "backwards" else 1
        self.last_read_s: float | None = None

    def play(self, reel: str, take: int, unplugged: bool) -> None:
        rushes("sync", self.folder)
        paths = sorted(f"{reel}/{path.name}" for path in (self.folder / reel).iterdir())
        with self.log.ending(self.log.begin("play", reel, take=take, paths=paths)):
            for path in paths[:: self.step]:
                call = self.log.begin("view", path, take=take, unplugged=unplugged)
                with self.log.ending(call):
                    self.view(call)

    def view(self, call: Call) -> None:
        """`idle_s` is the longest that this process spent between two calls, by its own clock."""
        call.result = {"pieces": {}, "idle_s": self.idle_s(), "wait_s": 0}
        with files.closing(os.open(self.folder / call.path, os.O_RDONLY)) as descriptor:
            size = call.result["size"] = os.fstat(descriptor).st_size
            mapped = self.way == "mapped" and mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
            for at in range(0, size, PIECE_BYTES)[:: self.step]:
                if call.result["pieces"]:
                    call.result["idle_s"] = max(call.result["idle_s"], self.idle_s())
                start_s, end = time.monotonic(), at + PIECE_BYTES
                piece = mapped[at:end] if mapped else _read(descriptor, at, min(end, size))
                if self.last_read_s is None:
                    print("playing", flush=True)
                self.last_read_s = time.monotonic()
                call.result["wait_s"] = max(call.result["wait_s"], self.last_read_s - start_s)
                call.result["pieces"][at // PIECE_BYTES] = digest(piece)

    def idle_s(self) -> float:
        return 0 if self.last_read_s is None else time.monotonic() - self.last_read_s


def _read(descriptor: int, start: int, end: int) -> bytes:
    """A read that meets an error is short, and only the next one reports it."""
    piece = b""
    while (at := start + len(piece)) < end and (more := os.pread(descriptor, end - at, at)):
        piece += more
    return piece


if __name__ == "__main__":
    flags = parser(__doc__)
    flags.add_argument("--reel", choices=REELS, required=True)
    flags.add_argument("--way", choices=WAYS, default=WAYS[0])
    flags.add_argument("--take", type=int, default=1, help="the last that was written")
    flags.add_argument("--unplugged", action="store_true", help="this machine's cable may be cut")
    given = flags.parse_args()
    log = Log(given.records / ROLE, given.machine, given.disk)
    viewer = Viewer(layout.trials(given.project) / layout.PICTURES, log, given.way)
    viewer.play(given.reel, given.take, given.unplugged)
