"""The three kinds of lock that work between machines."""

import errno
import fcntl
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import files
from layout import GUARD, LOCK_FILE

RETRY_S = 0.05


@contextmanager
def holding(folder: Path, kind: str, patience_s: float) -> Iterator[None]:
    """Takes the folder's lock, or raises the last refusal."""
    if kind == "lock-file":
        path = folder / LOCK_FILE
        _insist(lambda: path.touch(exist_ok=False), errno.EEXIST, patience_s)
        try:
            yield
        finally:
            path.unlink()
        return
    with files.closing(os.open(folder / GUARD, os.O_RDWR)) as guard:

        def lock() -> None:
            (fcntl.flock if kind == "flock" else fcntl.lockf)(guard, fcntl.LOCK_EX | fcntl.LOCK_NB)

        _insist(lock, errno.EAGAIN, patience_s)
        yield


def _insist(attempt: Callable[[], None], refusal: int, patience_s: float) -> None:
    deadline_s = time.monotonic() + patience_s
    while True:
        try:
            return attempt()
        except OSError as error:
            if error.errno != refusal or time.monotonic() > deadline_s:
                raise
        time.sleep(RETRY_S)
