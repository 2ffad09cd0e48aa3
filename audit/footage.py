"""Writes a take of each reel, and logs a digest of every piece. Run it outside the viewers' office.

Take 2 changes take 1 as a finishing house would, so that the two share blocks: new frames, new
headers, a patch in place, a trimmed movie, and an append.
"""

import hashlib
import os
from pathlib import Path
from random import Random

import files
import layout
import pictures
from command import rushes
from flags import parser
from record import Log

ROLE = "footage"
SEQUENCES = {"dpx": pictures.dpx, "exr": pictures.exr}
MOVIE = "movie"
REELS = [*SEQUENCES, MOVIE]
# Not a multiple of a page, so that reads begin and end anywhere in one.
PIECE_BYTES = 250_007
FRAMES = 20


def digest(piece: bytes) -> str:
    return hashlib.sha256(piece).hexdigest()[:16]


class Author:
    def __init__(self, folder: Path, log: Log, take: int, seed: str) -> None:
        self.folder, self.log, self.take = folder, log, take
        self.random = Random(f"{seed} {take}")

    def write(
        self, path: str, whole: bytes, flags: int, start: int = 0, end: int | None = None
    ) -> None:
        """Writes that part of `whole`, which is what the file must then hold."""
        pieces = [digest(whole[at : at + PIECE_BYTES]) for at in range(0, len(whole), PIECE_BYTES)]
        call = self.log.begin("write", path, take=self.take, size=len(whole), pieces=pieces)
        with (
            self.log.ending(call),
            files.closing(os.open(self.folder / path, os.O_WRONLY | flags, 0o644)) as descriptor,
        ):
            os.lseek(descriptor, start, os.SEEK_SET)
            rest = memoryview(whole)[start:end]
            while rest:
                rest = rest[os.write(descriptor, rest[: self.random.randint(1, 1 << 20)]) :]

    def movie_frames(self, count: int) -> list[bytes]:
        return [pictures.v210(self.random) for _ in range(count)]

    def shoot(self, frames: int) -> None:
        for reel in REELS:
            (self.folder / reel).mkdir()
        for reel, picture in SEQUENCES.items():
            for number in range(1001, 1001 + frames):
                self.write(f"{reel}/shot.{number}.{reel}", picture(self.random), os.O_CREAT)
        self.write(f"{MOVIE}/reel.v210", b"".join(self.movie_frames(2 * frames)), os.O_CREAT)

    def revise(self) -> None:
        for reel, picture in SEQUENCES.items():
            for index, name in enumerate(sorted(p.name for p in (self.folder / reel).iterdir())):
                path = f"{reel}/{name}"
                old = self.recall(path)
                if index % 4 == 1:
                    self.write(path, old[:40] + b"take two" + old[48:], os.O_TRUNC)
                elif index % 4 == 3:
                    self.patch(path, old)
                else:
                    self.write(path, picture(self.random), os.O_TRUNC)
        path = f"{MOVIE}/reel.v210"
        old = self.recall(path)
        third, shot = len(old) // 3, b"".join(self.movie_frames(len(old) >> 22))
        cut = old[self.random.randrange(third // 4) : third] + shot + old[2 * third :]
        self.write(path, cut, os.O_TRUNC)
        for frame in self.movie_frames(len(old) >> 22):
            self.write(path, cut + frame, os.O_APPEND, len(cut))
            cut += frame
        self.patch(path, cut)

    def recall(self, path: str) -> bytes:
        return (self.folder / path).read_bytes()

    def patch(self, path: str, old: bytes) -> None:
        start = self.random.randrange(len(old) - 4096)
        end = start + 4096
        self.write(path, old[:start] + self.random.randbytes(4096) + old[end:], 0, start, end)


if __name__ == "__main__":
    flags = parser(__doc__)
    flags.add_argument("--take", type=int, choices=[1, 2], default=1)
    flags.add_argument("--frames", type=int, default=FRAMES, help="each adds about 4 MB in all")
    given = flags.parse_args()
    folder = layout.trials(given.project) / layout.PICTURES
    author = Author(
        folder, Log(given.records / ROLE, given.machine, given.disk), given.take, given.seed
    )
    author.shoot(given.frames) if given.take == 1 else author.revise()
    rushes("sync", folder, "--archived", timeout_s=3600)
