"""Makes files in a common folder, and replaces or deletes colleagues', mostly unread."""

import os
import time
from pathlib import Path
from random import Random

import content
import files
from command import report
from record import Log

FOLDER = "common"
ROUTES = [*files.STYLES, files.RENAME_TWICE, "delete", "empty", "move-over"]
SIZE = 2_000


class Intruder:
    ROLE = "intruder"

    def __init__(self, project: Path, log: Log, seed: str) -> None:
        self.top, self.log, self.random = project / FOLDER, log, Random(seed)
        # A second save at a name would be outdated, and so a conflict.
        self.met: set[str] = set()

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 0.6))
        unmet: list[str] = []
        with self.log.ending(self.log.begin("list", "")):
            names = {path.name for path in self.top.glob("*[0-9].dat")}
            unmet = sorted(names - self.met)
        if unmet and self.random.random() < 0.7:
            self.intrude(self.random.choice(unmet))
            return
        with self.log.ending(self.log.begin("create", f"{self.log.next_id}.dat")) as call:
            self.met.add(call.path)
            (self.top / call.path).write_bytes(content.make(call.id, SIZE))

    def intrude(self, name: str) -> None:
        self.met.add(name)
        path, route = self.top / name, self.random.choice(ROUTES)
        if self.random.random() < 0.3:
            with self.log.ending(self.log.begin("read", name)) as call:
                call.result["content"] = content.identify(path.read_bytes())
        with self.log.ending(self.log.begin("replace", name, route=route)) as call:
            data = content.make(call.id, SIZE)
            match route:
                case "delete":
                    path.unlink()
                case "empty":
                    os.truncate(path, 0)
                case "move-over":
                    (self.top / call.id).write_bytes(data)
                    (self.top / call.id).rename(path)
                case _:
                    files.save_at_once(path, route, call.id, data)
                    files.backup_of(path, call.id).unlink(missing_ok=True)

    def finish(self) -> None:
        with self.log.ending(self.log.begin("final-notices", "")) as call:
            call.result["notices"] = report("notices", self.top)
