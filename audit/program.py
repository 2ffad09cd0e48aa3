"""One program of a scripted case: makes the calls that `cases.py` asks of it, and answers each.

It is a process of its own, under the name that the case gives, because bases go by both.
"""

import errno
import fcntl
import json
import mmap
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import files
from command import CommandError, report, rushes
from tallies import LOCKS

OPEN_FLAGS = {
    "create": os.O_WRONLY | os.O_CREAT,
    "truncate": os.O_WRONLY | os.O_TRUNC,
    "read": os.O_RDONLY,
    "update": os.O_RDWR,
    "append": os.O_WRONLY | os.O_APPEND,
}
LOCK_MODES = {"shared": fcntl.LOCK_SH, "exclusive": fcntl.LOCK_EX, "none": fcntl.LOCK_UN}
NOTICE_PATIENCE_S = 10
# Enough that the kernel does not read half of the file ahead of a peek.
FILL_WORDS = 1 << 20
QUEUE_PATIENCE_S = 60


class Calls:
    def __init__(self) -> None:
        self.descriptor = -1
        self.children: list[subprocess.Popen[bytes]] = []

    def look(self, path: Path) -> None:
        path.stat()

    def read(self, path: Path) -> str:
        return path.read_text()

    def save(self, path: Path, text: str, style: str = "") -> None:
        if not style:
            path.write_text(text)
            return
        files.save_at_once(path, style, "new", text.encode())

    def in_a_child(self, path: Path, script: str) -> None:
        subprocess.run(["sh", "-c", script], cwd=path, check=True, stdout=subprocess.DEVNULL)

    def store_after_close(self, path: Path, text: str) -> None:
        # Python's own mapping keeps a copy of the descriptor, so its `close` is not the last.
        with path.open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        with mapping:
            mapping[:] = text.encode()

    def touch(self, path: Path) -> None:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644))

    def linger(self, _: Path) -> None:
        time.sleep(files.REFILL_S + 0.5)

    def rename(self, path: Path, name: str) -> None:
        path.rename(path.with_name(name))

    def delete(self, path: Path) -> None:
        path.unlink()

    def make_folder(self, path: Path) -> None:
        path.mkdir()

    def delete_folder(self, path: Path) -> None:
        shutil.rmtree(path)

    def names(self, path: Path) -> list[str]:
        return sorted(each.name for each in path.iterdir())

    def tree(self, path: Path) -> list[str]:
        return sorted(str(each.relative_to(path)) for each in path.rglob("*"))

    def save_many(self, path: Path, count: int) -> None:
        path.mkdir()
        for number in range(count):
            (path / f"{number}.txt").write_text(str(number))

    def read_many(self, path: Path) -> int:
        return sum(each.read_text() == each.stem for each in path.iterdir())

    def read_neighbours(self, path: Path, other: str) -> None:
        """Walks the tree as a backup would, and reads every file but these two."""
        for each in sorted(path.parent.rglob("*")):
            if each.is_file() and each.name not in (path.name, other):
                each.read_bytes()

    def open(self, path: Path, purpose: str) -> None:
        self.descriptor = os.open(path, OPEN_FLAGS[purpose], 0o644)

    def lock(self, _: Path, kind: str, mode: str) -> None:
        LOCKS[kind](self.descriptor, LOCK_MODES[mode] | (mode != "none" and fcntl.LOCK_NB))

    def wait_for_lock(self, _: Path, kind: str, mode: str) -> None:
        LOCKS[kind](self.descriptor, LOCK_MODES[mode])

    def read_open(self, _: Path, count: int = 1 << 20) -> str:
        return os.pread(self.descriptor, count, 0).decode()

    def advise(self, _: Path) -> None:
        os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_WILLNEED)

    def fill(self, _: Path, word: str) -> None:
        os.pwrite(self.descriptor, word.encode() * FILL_WORDS, 0)

    def fill_mapped(self, _: Path, word: str) -> None:
        with mmap.mmap(self.descriptor, 0) as mapping:
            mapping[:] = word.encode() * FILL_WORDS

    def load(self, path: Path) -> str:
        """Reads it all, and gives its first word."""
        return path.read_text()[:2]

    def share_with_a_child(self, _: Path) -> None:
        """The child never uses the descriptor, and ends when this program does."""
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[self.descriptor])
        self.children.append(child)

    def write(self, _: Path, text: str) -> None:
        os.write(self.descriptor, text.encode())

    def close(self, _: Path) -> None:
        os.close(self.descriptor)

    def history(self, path: Path) -> list[str]:
        rushes("sync", path.parent)
        versions = report("history", path)
        return [f"{v['kind']} {Path(v['file']).read_text() if v['file'] else ''}" for v in versions]

    def await_history(self, path: Path, count: int) -> list[str]:
        """A save whose program died, or that was held, is sent a moment after the call before."""
        deadline_s = time.monotonic() + QUEUE_PATIENCE_S
        while time.monotonic() < deadline_s:
            with suppress(CommandError):
                if len(history := self.history(path)) >= count:
                    return history
            time.sleep(0.1)
        return self.history(path)

    def await_hold(self, path: Path) -> str | None:
        deadline_s = time.monotonic() + QUEUE_PATIENCE_S
        while time.monotonic() < deadline_s:
            try:
                rushes("sync", path)
            except CommandError as error:
                return None if "held" in str(error) else str(error)
            time.sleep(0.1)
        return "nothing was held"

    def reserve(self, path: Path) -> None:
        rushes("reserve", path, "--for=1h")

    def release(self, path: Path) -> None:
        rushes("release", path)

    def trash(self, path: Path) -> list[str]:
        rushes("sync", path)
        return sorted(Path(each["file"]).read_text() for each in report("trash", path))

    def restore(self, path: Path, *flags: str) -> None:
        rushes("sync", path.parent)
        rushes("restore", path, *flags)

    def resolve(self, path: Path, keep: str) -> None:
        rushes("sync", path.parent)
        rushes("resolve", path, "--keep", keep)

    def notices(self, path: Path) -> int:
        """How many name this folder, once there is one."""
        deadline_s = time.monotonic() + NOTICE_PATIENCE_S
        while True:
            notices = report("status", path)["notices"]
            count = sum(path.name in json.dumps(notice) for notice in notices)
            if count or time.monotonic() > deadline_s:
                return count
            time.sleep(0.2)


if __name__ == "__main__":
    calls = Calls()
    for line in sys.stdin:
        verb, path, *arguments = json.loads(line)
        try:
            answer = getattr(calls, verb)(Path(path), *arguments)
        except OSError as error:
            answer = errno.errorcode[error.errno or errno.EIO]
        except CommandError as error:
            answer = str(error)
        print(json.dumps(answer), flush=True)
