"""The system calls of a read, and of each style of save."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from layout import BACKUP_SUFFIX, TEMPORARY_SUFFIXES
from record import Call

STYLES = ["overwrite", "truncate", "rename-over", "rename-away", "unlink"]
# Blender's: writes a temporary file, renames the old one to a backup, and renames the new one in.
RENAME_TWICE = "rename-twice"
# These leave the name empty for a moment, and the first two for as long as they write.
REFILLING_STYLES = ["rename-away", "unlink"]
VACATING_STYLES = [*REFILLING_STYLES, RENAME_TWICE]
BACKUP_STYLES = ["rename-away", RENAME_TWICE]
# These write under another name.
TEMPORARY_STYLES = ["rename-over", RENAME_TWICE]
CREATE = "create"
WRITE_BYTES = 1 << 20
# A name that stays empty for this long is a deletion.
REFILL_S = 2.0


@contextmanager
def closing(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def open_to_read(path: Path) -> int | None:
    """None if the drive says that there is no such file, as opposed to not being mounted."""
    with closing(os.open(path.parent, os.O_PATH)) as folder:
        try:
            return os.open(path.name, os.O_RDONLY, dir_fd=folder)
        except FileNotFoundError:
            return None


def read_rest(descriptor: int) -> bytes:
    return b"".join(iter(lambda: os.read(descriptor, WRITE_BYTES), b""))


def read_in(folder: int, path: str) -> bytes | None:
    """None if there is no such file. An open folder tells that from a drive that is unmounted."""
    try:
        with closing(os.open(path, os.O_RDONLY, dir_fd=folder)) as descriptor:
            return read_rest(descriptor)
    except FileNotFoundError:
        return None


def save_at_once(path: Path, style: str, name: str, data: bytes) -> None:
    save(path, style, name, data, pause_s=0, vacant_s=0, finish=lambda _: None)


def save(
    path: Path,
    style: str,
    name: str,
    data: bytes,
    pause_s: float,
    vacant_s: float,
    finish: Callable[[int], None],
) -> None:
    """Returns once `path` has `data`. `finish` gets the written file just before it is closed.

    The pauses between steps are where a fault can find a save half done.
    """
    write_bytes = min(WRITE_BYTES, max(1, len(data) // 2))

    def write(target: Path, flags: int) -> None:
        time.sleep(pause_s)
        with closing(os.open(target, os.O_WRONLY | flags, 0o644)) as descriptor:
            offset = os.write(descriptor, data[:write_bytes])
            time.sleep(pause_s)
            while offset < len(data):
                offset += os.write(descriptor, data[offset : offset + write_bytes])
            if flags == 0:
                os.ftruncate(descriptor, len(data))
            finish(descriptor)

    new = os.O_CREAT | os.O_EXCL
    match style:
        case "overwrite":
            write(path, 0)
        case "truncate":
            write(path, os.O_TRUNC)
        case _ if style in TEMPORARY_STYLES:
            suffix = TEMPORARY_SUFFIXES[TEMPORARY_STYLES.index(style)]
            temporary = path.with_name(f"{path.name}.{name}{suffix}")
            write(temporary, new)
            time.sleep(pause_s)
            try:
                if style == RENAME_TWICE:
                    path.rename(backup_of(path, name))
                    time.sleep(pause_s)
                temporary.rename(path)
            finally:
                temporary.unlink(missing_ok=True)
        case "rename-away":
            path.rename(backup_of(path, name))
            time.sleep(vacant_s)
            write(path, new)
        case "unlink":
            path.unlink()
            time.sleep(vacant_s)
            write(path, new)
        case _:
            write(path, new)


def backup_of(path: Path, name: str) -> Path:
    return path.with_name(f"{path.name}.{name}{BACKUP_SUFFIX}")


def may_have_vacated(save: Call) -> bool:
    if save.arguments["style"] not in VACATING_STYLES or save.error == "EBUSY":
        return False
    return not save.succeeded or (save.ended_s or 0) - save.started_s >= REFILL_S
