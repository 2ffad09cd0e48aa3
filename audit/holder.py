"""Takes a lock over and over, and logs when it had it."""

import time
from collections.abc import Callable
from pathlib import Path, PurePosixPath
from random import Random

import layout
import locks
from record import Log

PATIENCE_S = 0.5
# Where a lock is held from before an outage until after it.
LONG_HELD = str(PurePosixPath(layout.LOCKED).parent)


def hold(
    project: Path,
    log: Log,
    folder: str,
    kind: str,
    meanwhile: Callable[[], None],
    patience_s: float = PATIENCE_S,
) -> None:
    with (
        log.ending(log.begin("hold", folder, kind=kind)) as call,
        locks.holding(project / folder, kind, patience_s),
    ):
        call.result["from_s"] = time.monotonic()
        meanwhile()
        call.result["until_s"] = time.monotonic()


class Holder:
    ROLE = "holder"
    KINDS = ["flock", "fcntl"]

    def __init__(self, project: Path, log: Log, seed: str) -> None:
        self.project, self.log, self.random = project, log, Random(seed)

    def folders(self, kind: str) -> list[str]:
        return [str(PurePosixPath(layout.TURNS[kind]).parent), LONG_HELD]

    def step(self) -> None:
        kind = self.random.choice(self.KINDS)
        hold(self.project, self.log, self.random.choice(self.folders(kind)), kind, self.pause)
        self.pause()

    def pause(self) -> None:
        time.sleep(self.random.uniform(0, 0.3))

    def finish(self) -> None:
        """It leaves nothing behind."""


class FileHolder(Holder):
    KINDS = ["lock-file"]

    def folders(self, kind: str) -> list[str]:
        return super().folders(kind)[:1]
