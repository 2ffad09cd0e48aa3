"""One artist on one workstation: works through the mount until SIGTERM, and logs every call.

It has one thread, so the order of its log is the order of what it saw. It outlives crashes of its
workstation, and goes on saving from what it had read before, as an editor would.
"""

import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import content
import files
import layout
import locks
from command import report, rushes
from flags import parser
from record import Call, Log

TERM_S = 4
COMMAND_TIMEOUT_S = 5
MAX_HELD_HANDLES = 3
MAX_PAUSE_S = 0.4
MAX_TREES = 4
STYLES = [*files.STYLES, files.RENAME_TWICE]
SMALL_BYTES = (100, 4_000)
# Large saves are over the size at which an office's own receipts can commit them.
SIZES = {SMALL_BYTES: 70, (60_000, 200_000): 20, (1 << 20, 3 << 20): 6, (9 << 20, 13 << 20): 4}


class Recorder:
    def __init__(self, project: Path, log: Log, seed: str) -> None:
        self.project, self.log = project, log
        self.random = random.Random(seed)
        self.own = layout.private(log.machine)
        # What this process last read or saved at each name; None is "no file". A name is missing
        # when a failed call has left that uncertain.
        self.bases: dict[str, str | None] = {}
        self.handles: list[tuple[Call, int, bytes]] = []
        self.stopping = False

    def stop(self) -> None:
        """Called by a signal handler, so it takes no lock: the interrupted code might hold it."""
        self.stopping = True

    def run(self, slow_heavy: bool = False) -> None:
        steps: dict[Callable[[], object], float] = {
            lambda: self.read(self.any_path()): 30,
            lambda: self.edit(self.random.choice(layout.SHARED + layout.BOOKED)): 16,
            lambda: self.edit(self.random.choice(self.own)): 16,
            lambda: self.edit_under_lock(layout.LOCKED, self.random.choice(["flock", "fcntl"])): 2,
            self.change_trees: 8,
            self.edit_slowly: 4 if slow_heavy else 0.5,
            self.hold: 5,
            self.sync: 2,
            self.book: 1,
        }
        mean_pause_s = self.random.choice([0.02, 0.05, 0.15])
        while not self.stopping:
            time.sleep(self.random.expovariate(1 / mean_pause_s))
            self.random.choices(list(steps), list(steps.values()))[0]()
        while self.handles:
            self.finish_held_read()

    def any_path(self) -> str:
        paths = layout.COMMON + self.own
        with suppress(OSError):
            if self.random.random() < 0.2:
                paths = [f"private/{p.name}" for p in self.project.glob("private/*.f?.dat")]
        return self.random.choice(paths or self.own)

    def read(self, path: str, action: str = "read") -> None:
        self.bases.pop(path, None)
        with self.log.ending(self.log.begin(action, path)) as call:
            found = None
            if (descriptor := files.open_to_read(self.project / path)) is not None:
                with files.closing(descriptor):
                    found = content.identify(self.read_rest(call, descriptor))
            call.result["content"] = self.bases[path] = found

    def read_rest(self, call: Call, descriptor: int) -> bytes:
        """A read that fails after some bytes was a stream, which is promised more."""
        start = os.lseek(descriptor, 0, os.SEEK_CUR)
        try:
            return files.read_rest(descriptor)
        except OSError:
            call.result["had_bytes"] = os.lseek(descriptor, 0, os.SEEK_CUR) > start
            raise

    def hold(self) -> None:
        """Reads the start of a file now, and the rest many saves later."""
        if len(self.handles) == MAX_HELD_HANDLES:
            self.finish_held_read()
        path = self.any_path()
        self.bases.pop(path, None)
        call = self.log.begin("held-read", path)
        with suppress(OSError):
            descriptor = os.open(self.project / path, os.O_RDONLY)
            try:
                self.handles.append((call, descriptor, os.read(descriptor, content.HEADER_BYTES)))
            except OSError:
                os.close(descriptor)

    def finish_held_read(self) -> None:
        call, descriptor, start = self.handles.pop(0)
        call.result["resumed_s"] = time.monotonic()
        with self.log.ending(call), files.closing(descriptor):
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            call.result["content"] = content.identify(start + self.read_rest(call, descriptor))

    def edit(self, path: str, style: str | None = None, vacant_s: float = 0) -> None:
        """Saves, sometimes from a read that was long ago."""
        if self.bases.get(path) is None or self.random.random() < (0.5 if vacant_s else 0.8):
            self.read(path)
        if path not in self.bases:
            return
        refused = self.save(path, style=style, vacant_s=vacant_s).error == "EBUSY"
        if refused and self.random.random() < 0.5:
            self.command("resolve", path, "--keep", self.random.choice(["current", "mine"]))

    def edit_slowly(self) -> None:
        """Leaves a name empty for about as long as the drive waits for it to be refilled."""
        self.edit(self.random.choice(layout.SLOW))
        vacant_s = files.REFILL_S + self.random.uniform(-0.2, 0.8)
        self.edit(
            self.random.choice(layout.SLOW), self.random.choice(files.REFILLING_STYLES), vacant_s
        )

    def edit_under_lock(self, path: str, kind: str, patience_s: float = 0.3) -> None:
        with (
            self.log.ending(self.log.begin("lock", path, kind=kind)),
            locks.holding((self.project / path).parent, kind, patience_s),
        ):
            self.bases.pop(path, None)
            self.edit(path)

    def change_trees(self) -> None:
        """Adds a file to a folder, or makes, moves or deletes one."""
        top = self.project / layout.TREES
        folders = [Path(folder) for folder, _, _ in os.walk(top)][1:]
        name = f"{self.log.machine}.{self.log.disk}.{self.log.calls}"
        if len(folders) < MAX_TREES:
            with self.log.ending(self.log.begin("make-folder", name)):
                (top / name).mkdir()
            return
        folder, other = self.random.sample(folders, 2)
        path = str(folder.relative_to(self.project))
        match self.random.choices(["add", "move", "delete"], [6, 3, 1])[0]:
            case "add":
                self.create(f"{path}/{name}.dat")
            case "move":
                target = (top if other.is_relative_to(folder) else other) / name
                with self.log.ending(self.log.begin("move-folder", path, to=str(target))):
                    folder.rename(target)
            case _:
                self.delete_folder(path)

    def delete_folder(self, path: str) -> None:
        """Deletes only the files that it has logged, so any other that goes was lost."""
        found = list(os.walk(self.project / path, topdown=False))
        names = [name for _, _, names in found for name in names]
        with self.log.ending(self.log.begin("delete-folder", path, names=names)):
            for folder, _, names in found:
                for name in names:
                    Path(folder, name).unlink()
                Path(folder).rmdir()

    def create(self, path: str, close_at_s: float = 0) -> None:
        self.bases[path] = None
        self.save(path, close_at_s, size=self.random.randint(*SMALL_BYTES))

    def save(
        self,
        path: str,
        close_at_s: float = 0,
        style: str | None = None,
        size: int = 0,
        vacant_s: float = 0,
    ) -> Call:
        base = self.bases.pop(path)
        style = files.CREATE if base is None else style or self.random.choice(STYLES)
        size = size or self.random.randint(
            *self.random.choices(list(SIZES), list(SIZES.values()))[0]
        )
        pause_s = self.random.uniform(0, MAX_PAUSE_S) if self.random.random() < 0.25 else 0
        # A save pauses once more before it creates its file.
        gap_s = vacant_s + pause_s
        call = self.log.begin("save", path, style=style, base=base, size=size, vacant_s=gap_s)
        data = content.make(call.id, size)

        def finish(descriptor: int) -> None:
            call.result["written_s"] = time.monotonic()
            time.sleep(max(0, close_at_s - time.monotonic()))
            if self.random.random() < 0.3:
                os.fsync(descriptor)
                # A temporary file's sync promises nothing about the name that it is meant for.
                call.result["synced"] = style not in files.TEMPORARY_STYLES
                self.log.write(call)
                time.sleep(pause_s)

        with self.log.ending(call):
            if style in files.VACATING_STYLES:
                # A size tells which save is there without being a read of it.
                call.result["removed_bytes"] = (self.project / path).stat().st_size
            try:
                files.save(self.project / path, style, call.id, data, pause_s, vacant_s, finish)
            except OSError as error:
                # Only calls that take a name give one back, and they come before any write.
                call.result["never_opened"] = (
                    bool(error.filename) and style not in files.TEMPORARY_STYLES
                )
                raise
            self.bases[path] = call.id
        if call.succeeded and style == "rename-away":
            with suppress(OSError):
                files.backup_of(self.project / path, call.id).unlink()
        return call

    def sync(self, path: str = "", timeout_s: int = 1) -> Call:
        with self.log.ending(self.log.begin("sync", path)) as call:
            rushes(
                "sync",
                self.project / path,
                "--timeout",
                f"{timeout_s}s",
                timeout_s=COMMAND_TIMEOUT_S,
            )
        return call

    def book(self) -> None:
        """Reserves, edits in the scope, and then releases, or saves after the end."""
        scope = self.random.choice(layout.SCOPES)
        if not self.reserve(scope):
            return
        end_s = time.monotonic() + TERM_S
        paths = [path for path in layout.BOOKED if layout.within(path, scope)]
        for path in self.random.choices(paths, k=3):
            self.edit(path)
            time.sleep(self.random.random() / 2)
        if self.random.random() < 0.7:
            # The extension shows a hub time up to which the reservation surely lasted.
            self.reserve(scope)
            self.command("release", scope)
            return
        if scope not in paths and self.random.random() < 0.4:
            self.create_late(scope, end_s)
            return
        self.read(paths[0])
        if paths[0] in self.bases:
            self.save(paths[0], close_at_s=end_s + 0.5, style="truncate")

    def create_late(self, scope: str, end_s: float) -> None:
        name = f"{self.log.machine}.{self.log.disk}.{self.log.calls}.dat"
        self.create(f"{scope}/{name}", close_at_s=end_s + 0.5)

    def reserve(self, scope: str) -> bool:
        return self.command("reserve", scope, "--for", f"{TERM_S}s", term_s=TERM_S).succeeded

    def command(self, action: str, path: str, *flags: str, **arguments: object) -> Call:
        with self.log.ending(self.log.begin(action, path, flags=flags, **arguments)) as call:
            answer = report(action, self.project / path, *flags, timeout_s=COMMAND_TIMEOUT_S)
            call.result["answer"] = answer
        return call


def main() -> None:
    flags = parser(__doc__)
    # Gains races with slow saves sooner; the gain was not measured alone. Off so that most rounds
    # keep an ordinary mix. Every third seed turns it on. See journal/independent-check.md.
    flags.add_argument("--slow-heavy", action="store_true", help="eight times the slow saves")
    given = flags.parse_args()
    log = Log(given.records, given.machine, given.disk)
    seed = f"{given.seed} {given.machine} {given.disk} {log.calls}"
    recorder = Recorder(given.project, log, seed)
    signal.signal(signal.SIGTERM, lambda *_: recorder.stop())
    recorder.run(given.slow_heavy)


if __name__ == "__main__":
    main()
