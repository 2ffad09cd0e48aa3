"""Moves folders into each other, often the same two as a colleague, and looks for all of them."""

import os
import time
from pathlib import Path
from random import Random

from record import Log

TOP = "moved"
FOLDERS = [f"d{number}" for number in range(5)]
# A walk may cross a move, so a wrong one counts only if it repeats.
WALKS = 3


def prepare(top: Path) -> None:
    for name in FOLDERS:
        (top / TOP / name).mkdir(parents=True)


def _walk(folder: Path, depth: int = 0) -> list[Path]:
    with os.scandir(folder) as entries:
        found = sorted(Path(each.path) for each in entries if each.is_dir())
    below = found if depth <= len(FOLDERS) else []
    return found + [path for each in below for path in _walk(each, depth + 1)]


class Mover:
    ROLE = "mover"

    def __init__(self, top: Path, log: Log, seed: str) -> None:
        self.top, self.log, self.random = top / TOP, log, Random(seed)

    def walk(self, action: str) -> list[Path]:
        """Every folder, or none if some could not be found."""
        with self.log.ending(self.log.begin(action, TOP)) as call:
            walks = call.result["walks"] = []
            for _ in range(WALKS):
                found = _walk(self.top)
                walks.append([str(path.relative_to(self.top)) for path in found])
                if sorted(path.name for path in found) == FOLDERS:
                    return sorted(found, key=lambda path: path.name)
                time.sleep(0.05)
        return []

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 1))
        if not (folders := self.walk("walk")):
            return
        source, target = self.random.sample(Random(int(time.time())).sample(folders, 2), 2)
        target = self.top if self.random.random() < 0.3 else target
        if self.random.random() < 0.3:
            with self.log.ending(self.log.begin("save", source.name)):
                (source / self.log.next_id).write_text("A move waits for this.")
        with self.log.ending(self.log.begin("move", source.name, into=target.name)):
            source.rename(target / source.name)

    def finish(self) -> None:
        self.walk("final-walk")
