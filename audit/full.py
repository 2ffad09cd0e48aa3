"""Saves until the workstation's disk is full, and then tries what must still work.

Give the workstation a small disk of its own. Run this, restart the mount, and run it again. Once
it is online, run it with --freed, which waits for the queue to drain and reads every save back.
"""

import errno
import os
import shutil
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import content
import files
import layout
from command import report, rushes
from flags import parser
from record import Log

ROLE = "full"
SAVE_BYTES = 3 << 20
RECOVERY_S = 15
MAX_DISK_BYTES = 2 << 30
# The limit to give the mount for --handles. This program's own must be higher.
MOUNT_DESCRIPTORS = 256
# Much smaller files need no descriptor.
HELD_BYTES = 300_000


def fill(ballast: Path) -> None:
    if shutil.disk_usage(ballast.parent).total > MAX_DISK_BYTES:
        raise SystemExit(f"{ballast.parent} is on a disk of over 2 GiB; give it one of its own")
    with ballast.open("ab", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(1 << 20))


def save(folder: Path, log: Log) -> bool:
    """Logs how `close` went, as it must never be the call that is refused."""
    with log.ending(log.begin("save", f"{log.next_id}.dat")) as call:
        rest = memoryview(content.make(call.id, SAVE_BYTES))
        descriptor = os.open(folder / call.path, os.O_WRONLY | os.O_CREAT, 0o644)
        try:
            while rest:
                rest = rest[os.write(descriptor, rest[: 1 << 20]) :]
        finally:
            call.result["closed"] = False
            os.close(descriptor)
            call.result["closed"] = True
    return call.succeeded


def probe(folder: Path, log: Log, names: str = "*", action: str = "read-back") -> None:
    with log.ending(log.begin("status", "")):
        report("status", folder)
    with log.ending(log.begin(action, "")) as call:
        for path in folder.glob(names):
            call.result[path.name] = content.identify(path.read_bytes())


def overfill(folder: Path, log: Log, ballast: Path | None) -> None:
    for _ in range(3):
        save(folder, log)
    for _ in range(MAX_DISK_BYTES // SAVE_BYTES):
        # The cache shrinks to make room, so the other program goes on taking it.
        if ballast:
            fill(ballast)
        if not save(folder, log):
            break
    # A queue fills only while the stores are away, and then colleagues' files are too.
    probe(folder, log, "*" if ballast else f"{log.machine}.*")


def exhaust(folder: Path, log: Log) -> None:
    """Keeps written files open until one is refused. Each is saved when it is closed."""
    with ExitStack() as handles:
        for _ in range(MOUNT_DESCRIPTORS):
            with log.ending(log.begin("hold", f"{log.next_id}.dat")) as call:
                descriptor = os.open(folder / call.path, os.O_WRONLY | os.O_CREAT, 0o644)
                handles.enter_context(files.closing(descriptor))
                os.write(descriptor, content.make(call.id, HELD_BYTES))
            if not call.succeeded:
                break
        probe(folder, log)
        with log.ending(log.begin("close", "")):
            handles.close()


def recover(folder: Path, log: Log) -> None:
    with log.ending(log.begin("drain", "")):
        rushes("sync", folder, "--archived", "--timeout", "100s")
    with log.ending(log.begin("recover", "")):
        deadline_s = time.monotonic() + RECOVERY_S
        while not save(folder, log):
            if time.monotonic() > deadline_s:
                raise OSError(errno.ENOSPC, "no space came back")
            time.sleep(0.5)
    with log.ending(log.begin("drain", "")):
        rushes("sync", folder, "--timeout", "100s")
    probe(folder, log)


if __name__ == "__main__":
    flags = parser(__doc__)
    flags.add_argument("--ballast", type=Path, help="fill the disk with this file, not the queue")
    flags.add_argument("--handles", action="store_true", help="use up descriptors, not space")
    flags.add_argument("--freed", action="store_true", help="the ballast, if any, is deleted")
    flags.add_argument("--read", action="store_true", help="only read, as a colleague, at the end")
    given = flags.parse_args()
    folder = layout.trials(given.project) / layout.FULL
    log = Log(given.records / ROLE, given.machine, given.disk)
    if given.read:
        rushes("sync", folder)
        probe(folder, log, action="final-read-back")
    elif given.handles:
        exhaust(folder, log)
    elif given.freed:
        recover(folder, log)
    else:
        overfill(folder, log, given.ballast)
