"""Walks colleagues' trees while they change, reading the files, and logs all that it finds."""

import os
import random
from contextlib import suppress
from pathlib import Path

import content
import files
from command import rushes
from record import Json, Log

LIST, READ = "list", "read"


class Walker:
    ROLE = "walker"

    def __init__(self, top: Path, log: Log, seed: str) -> None:
        self.top, self.log, self.random = top, log, random.Random(seed)

    def trees(self) -> list[str]:
        """Oldest first. A machine's own are left out, as it sees their drafts."""
        names = [
            p.name for p in self.top.iterdir() if not p.name.startswith(f"{self.log.machine}.")
        ]
        return sorted(names, key=lambda name: [int(n) for n in name.split(".")[-2:]])

    def step(self) -> None:
        if self.random.random() < 0.05:
            with self.log.ending(self.log.begin("sync", "")):
                rushes("sync", self.top, "--timeout", "1s", timeout_s=5)
        with suppress(OSError):
            if trees := self.trees():
                latest = {tree.rsplit(".", 2)[0]: tree for tree in trees}
                among = trees if self.random.random() < 0.2 else list(latest.values())
                self.walk(self.random.choice(among), "walk", self.random.choice([0, 0.3, 1]))

    def walk_all(self) -> None:
        trees = self.trees()
        with self.log.ending(self.log.begin("final-trees", "")) as call:
            call.result["trees"] = trees
        for tree in trees:
            self.walk(tree, "final-walk", share_read=1)

    def walk(self, tree: str, action: str, share_read: float) -> None:
        """One call, so that no sync of the log slows it below a real walk's pace."""
        with self.log.ending(self.log.begin(action, tree)) as call:
            call.result = {"found": [], "errors": []}
            with files.closing(os.open(self.top, os.O_PATH)) as top:
                self._visit(top, tree, share_read, call.result)

    def _visit(self, top: int, folder: str, share_read: float, result: Json) -> None:
        try:
            with files.closing(os.open(folder, os.O_DIRECTORY, dir_fd=top)) as descriptor:
                entries = [(entry.name, entry.is_dir()) for entry in os.scandir(descriptor)]
        except FileNotFoundError:
            result["found"].append([LIST, folder, None])
            return
        except OSError as error:
            result["errors"].append(f"{folder}: {error.strerror}")
            return
        result["found"].append([LIST, folder, [name for name, _ in entries]])
        for name, is_folder in entries:
            path = f"{folder}/{name}"
            if is_folder:
                self._visit(top, path, share_read, result)
            elif self.random.random() < share_read:
                try:
                    data = files.read_in(top, path)
                    found = None if data is None else content.identify(data)
                    result["found"].append([READ, path, found])
                except OSError as error:
                    result["errors"].append(f"{path}: {error.strerror}")
