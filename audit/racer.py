"""A render node: finds the first frame that is missing, and makes it without looking again."""

import os
import random
import time
from contextlib import suppress
from pathlib import Path

import content
import files
from record import Log

SUFFIX = ".exr"
# Long enough for colleagues to create the frame, and for this workstation to hear of it.
MAX_RENDER_S = 0.8


def raced_names(folder: Path) -> list[str]:
    return sorted(p.name for p in folder.iterdir() if p.name.removesuffix(SUFFIX).isdigit())


class Racer:
    ROLE = "racer"

    def __init__(self, folder: Path, log: Log, seed: str) -> None:
        self.folder, self.log, self.random = folder, log, random.Random(seed)
        self.frame = 0

    def step(self) -> None:
        with suppress(OSError):
            self.race(self.next_missing())

    def next_missing(self) -> str:
        with files.closing(os.open(self.folder, os.O_PATH)) as folder:
            while True:
                name = f"{self.frame + 1:04}{SUFFIX}"
                try:
                    os.stat(name, dir_fd=folder)
                except FileNotFoundError:
                    self.frame += 1
                    return name
                self.frame += 1

    def race(self, name: str) -> None:
        """A third of the frames have no placeholder, and a third are claimed but seldom filled."""
        path = self.folder / name
        if self.frame % 3:
            time.sleep(self.random.uniform(0, MAX_RENDER_S / 8))
            with self.log.ending(self.log.begin("claim", name)):
                os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644))
        time.sleep(self.random.uniform(0, MAX_RENDER_S))
        if self.frame % 3 == 2 and self.random.random() < 0.7:
            return
        by_rename = self.random.random() < 0.4
        with self.log.ending(self.log.begin("fill", name, by_rename=by_rename)) as call:
            data = content.make(call.id, self.random.randint(100, 100_000))
            if by_rename:
                files.save_at_once(path, "rename-over", call.id, data)
            else:
                path.write_bytes(data)

    def read_all(self) -> None:
        with self.log.ending(self.log.begin("final-frames", "")) as call:
            for name in raced_names(self.folder):
                call.result[name] = content.identify((self.folder / name).read_bytes())
