"""Saves in a folder of its own, reserves folders, and looks at colleagues' files."""

import time
from pathlib import Path
from random import Random

import content
from command import report, rushes
from record import Log

FOLDER = "clerks"
FILES = 12
SIZES = (100, 300_000)
COMMAND_TIMEOUT_S = 5


class Clerk:
    ROLE = "clerk"

    def __init__(self, project: Path, log: Log, seed: str) -> None:
        self.top, self.log, self.random = project / FOLDER, log, Random(seed)
        self.reserved: list[str] = []

    def step(self) -> None:
        time.sleep(self.random.uniform(0, 0.1))
        steps = {self.save: 10, self.sync: 6, self.look: 8, self.reserve: 2, self.release: 1}
        self.random.choices(list(steps), list(steps.values()))[0]()

    def any_file_of(self, machine: str) -> str:
        return f"{machine}/f{self.random.randrange(FILES)}.dat"

    def save(self) -> None:
        with self.log.ending(self.log.begin("save", self.any_file_of(self.log.machine))) as call:
            (self.top / call.path).write_bytes(content.make(call.id, self.random.randint(*SIZES)))

    def sync(self) -> None:
        with self.log.ending(self.log.begin("sync", self.log.machine)) as call:
            rushes("sync", self.top / call.path, "--timeout=2s", timeout_s=COMMAND_TIMEOUT_S)

    def look(self) -> None:
        with self.log.ending(self.log.begin("look", "")) as call:
            others = {each.name for each in self.top.iterdir()} - {self.log.machine}
            call.path = self.any_file_of(self.random.choice(sorted(others)))
            call.result["content"] = content.identify((self.top / call.path).read_bytes())

    def reserve(self) -> None:
        scope = f"{self.log.machine}/{self.log.next_id}"
        with self.log.ending(self.log.begin("reserve", scope)) as call:
            (self.top / scope).mkdir()
            grant = report("reserve", self.top / scope, "--for=1h", timeout_s=COMMAND_TIMEOUT_S)
            call.result["until"] = grant["until"]
            self.reserved.append(scope)

    def release(self) -> None:
        if self.reserved:
            with self.log.ending(self.log.begin("release", self.reserved.pop(0))) as call:
                rushes("release", self.top / call.path, timeout_s=COMMAND_TIMEOUT_S)

    def finish(self) -> None:
        with self.log.ending(self.log.begin("final-view", "")) as call:
            call.result["notices"] = report("status", self.top)["notices"]
            call.result["files"] = {
                str(path.relative_to(self.top)): content.identify(path.read_bytes())
                for path in self.top.rglob("*.dat")
                if " (conflict, " not in path.name
            }
