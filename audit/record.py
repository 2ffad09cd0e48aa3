"""The log of one workstation's disk: a line before each call, and a line with its result.

Each line is synced before the recorder goes on, so a crash loses at most the result of the calls
under way, and those count as possibly done. Only the line order and the machine's own monotonic
clock are recorded: no check compares two machines' clocks.
"""

import errno
import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from command import CommandError

Json = dict[str, Any]


@dataclass
class Call:
    id: str
    machine: str
    disk: int
    action: str
    path: str
    arguments: Json = field(default_factory=dict)
    result: Json = field(default_factory=dict)
    started_s: float = 0.0
    ended_s: float | None = None
    error: str | None = None

    @property
    def succeeded(self) -> bool:
        return self.ended_s is not None and self.error is None


class Log:
    def __init__(self, folder: Path, machine: str, disk: int) -> None:
        self.machine, self.disk = machine, disk
        path = folder / f"{machine}.{disk}.jsonl"
        folder.mkdir(parents=True, exist_ok=True)
        self.file = path.open("a")
        # The log's name must outlast a power cut too.
        for parent in (folder, folder.parent, folder.parent.parent):
            descriptor = os.open(parent, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
        self.calls = len(load(path))
        # Ends a line that a crash cut short.
        self.file.write("\n")

    @property
    def next_id(self) -> str:
        return f"{self.machine}.{self.disk}.{self.calls + 1}"

    def begin(self, action: str, path: str, **arguments: object) -> Call:
        call = Call(self.next_id, self.machine, self.disk, action, path, arguments)
        self.calls += 1
        call.started_s = time.monotonic()
        self.write(call)
        return call

    @contextmanager
    def ending(self, call: Call) -> Iterator[Call]:
        """Records how the block ends. A failed call is a result, not an exception."""
        try:
            yield call
        except OSError as error:
            call.error = errno.errorcode[error.errno or errno.EIO]
        except CommandError as error:
            call.error = str(error)
        call.ended_s = time.monotonic()
        self.write(call)

    def write(self, call: Call) -> None:
        self.file.write(json.dumps(vars(call)) + "\n")
        self.file.flush()
        os.fsync(self.file.fileno())


def load(path: Path) -> list[Call]:
    """The calls of one log, in the order in which they began."""
    calls: dict[str, Call] = {}
    for line in path.read_text(errors="replace").splitlines():
        try:
            call = Call(**json.loads(line))
        except json.JSONDecodeError:
            continue
        calls[call.id] = call
    return list(calls.values())
