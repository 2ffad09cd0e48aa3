"""Changes a tree that nobody else writes in, and logs what each change leaves at each name.

No emptied name is used again, and a tree is left alone after a failed call. So whatever a colleague
finds at a name tells how far along this log they are.
"""

import random
from collections.abc import Callable
from pathlib import Path, PurePosixPath

import content
import files
from command import rushes
from record import Log

FOLDER = "folder"
# Says that `rushes sync` had returned for every earlier change.
SYNCED_SUFFIX = ".synced"
CHANGES_EACH_TREE = 120
# A large frame commits long after a marker could.
SIZES = {(100, 4_000): 85, (100_000, 1 << 20): 13, (9 << 20, 10 << 20): 1}


class Owner:
    ROLE = "owner"

    def __init__(self, top: Path, log: Log, seed: str) -> None:
        self.top, self.log, self.random = top, log, random.Random(seed)
        self.folders: list[str] = []
        self.files: list[str] = []
        self.used: set[str] = set()
        self.changes_left = 0

    def step(self) -> None:
        if not self.changes_left:
            self.folders, self.files, self.used = [], [], set()
            self.changes_left = CHANGES_EACH_TREE
            self.make_folder(self.log.next_id)
            return
        steps: dict[Callable[[], object], float] = {
            self.create: 6,
            self.publish: 2,
            lambda: self.make_folder(self.new_name("")): 2,
            self.remove_folder: 1,
            self.announce_sync: 0.5,
            self.unpack: 0.3,
        }
        if self.files:
            steps |= {self.rewrite: 4, self.delete: 2, self.rename: 2}
        self.random.choices(list(steps), list(steps.values()))[0]()

    def change(self, kind: str, leaves: dict[str, str | None], act: Callable[[], object]) -> None:
        if not self.changes_left:
            return
        self.used |= set(leaves)
        with self.log.ending(self.log.begin(kind, next(iter(leaves)), leaves=leaves)) as call:
            act()
        self.changes_left = self.changes_left - 1 if call.succeeded else 0

    def new_name(self, suffix: str, folder: str = "") -> str:
        return f"{folder or self.random.choice(self.folders)}/n{self.log.calls}{suffix}"

    def make_folder(self, path: str) -> None:
        self.folders.append(path)
        self.change("make-folder", {path: FOLDER}, (self.top / path).mkdir)

    def remove_folder(self) -> None:
        held = {str(PurePosixPath(path).parent) for path in self.used}
        for path in [folder for folder in self.folders[1:] if folder not in held][:1]:
            self.folders.remove(path)
            self.change("remove-folder", {path: None}, (self.top / path).rmdir)

    def save(self, kind: str, path: str, style: str, size: int) -> None:
        name = self.log.next_id
        data = content.make(name, size) if size else b""
        leaves: dict[str, str | None] = {path: content.identify(data)}
        self.change(kind, leaves, lambda: files.save_at_once(self.top / path, style, name, data))

    def any_size(self) -> int:
        return self.random.randint(*self.random.choices(list(SIZES), list(SIZES.values()))[0])

    def create(self, folder: str = "") -> None:
        self.files.append(self.new_name(".dat", folder))
        style = self.random.choice([files.CREATE, "rename-over"])
        self.save("save", self.files[-1], style, self.any_size())

    def unpack(self) -> None:
        """Makes folders of small files at once, for walkers to list and fetch ahead."""
        for _ in range(8):
            self.make_folder(folder := self.new_name(""))
            for _ in range(self.random.randint(0, 6)):
                self.files.append(self.new_name(".dat", folder))
                self.save("save", self.files[-1], files.CREATE, 200)

    def rewrite(self) -> None:
        style = self.random.choice([s for s in files.STYLES if s not in files.VACATING_STYLES])
        self.save("save", self.random.choice(self.files), style, self.any_size())

    def publish(self) -> None:
        """Saves frames, and straight away a marker beside them or one folder up."""
        folder = self.random.choice(self.folders)
        for _ in range(self.random.randint(1, 3)):
            self.create(folder)
        if folder != self.folders[0] and self.random.random() < 0.5:
            folder = str(PurePosixPath(folder).parent)
        markers = [(self.new_name(s, folder), 100) for s in (".done", ".mhl")]
        markers.append((self.new_name("-ready", folder), 0))
        again = f"{folder}/DONE" in self.used
        markers.append((f"{folder}/DONE", 100 if again else self.random.choice([0, 100])))
        path, size = self.random.choice(markers)
        styles = ["truncate" if path in self.used else files.CREATE, "rename-over"]
        listed = not path.endswith("-ready")
        self.save("marker", path, self.random.choice(styles) if listed else files.CREATE, size)

    def delete(self) -> None:
        path = self.files.pop(self.random.randrange(len(self.files)))
        self.change("delete", {path: None}, (self.top / path).unlink)

    def rename(self) -> None:
        old = self.files.pop(self.random.randrange(len(self.files)))
        new = self.new_name(".dat", self.random.choice(["", str(PurePosixPath(old).parent)]))
        self.files.append(new)
        # The checker fills in what the new name gets.
        self.change(
            "rename", {old: None, new: None}, lambda: Path.rename(self.top / old, self.top / new)
        )

    def announce_sync(self) -> None:
        with self.log.ending(self.log.begin("sync", self.folders[0], leaves={})) as call:
            rushes("sync", self.top / call.path, "--timeout", "3s", timeout_s=5)
        if call.succeeded:
            self.save("synced", self.new_name(SYNCED_SUFFIX, call.path), files.CREATE, 100)
