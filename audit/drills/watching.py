"""A pipeline that knows a folder only by its events, while the hub and the links fail."""

import json
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from command import report
from drills.kit import HUB, A, C, Drill, drill, history, texts

NAMES = [f"clip{number}" for number in range(12)]


@contextmanager
def _printing(log: Path, *words: object) -> Iterator[None]:
    with (
        log.open("w") as output,
        subprocess.Popen([*map(str, words)], stdout=output, stderr=output) as watcher,
    ):
        try:
            yield
        finally:
            watcher.kill()


def _by_inotify(line: str) -> list[tuple[str, bool]]:
    events, name = line.split()
    return [(name, events not in ("DELETE", "MOVED_FROM"))]


def _by_changes(line: str) -> list[tuple[str, bool]]:
    change = json.loads(line)
    paths = [(change["from"], False), (change["path"], change["kind"] != "deleted")]
    return [(Path(path).name, is_there) for path, is_there in paths if path]


def _work(folder: Path, chance: random.Random) -> None:
    for _ in range(20):
        one, other = (folder / name for name in chance.sample(NAMES, 2))
        step = chance.choice(["save", "save", "move", "delete"]) if one.exists() else "save"
        if step == "save":
            one.write_text(str(chance.random()))
        elif step == "move":
            one.rename(other)
        else:
            one.unlink()


@drill(offices="soho=1,leith=1")
def watchers_miss_nothing_and_change_nothing(d: Drill) -> None:
    events, changes, chance = d.scratch / "events", d.scratch / "changes", random.Random(1)
    wait = ["inotifywait", "-m", "--format=%e %f", "-eclose_write,move,delete", d.c]
    readers = {events: _by_inotify, changes: _by_changes}
    d.sync()
    d.expect("the folder is empty", lambda: texts(d.c), {})

    def play(fault: str) -> None:
        before, told = texts(d.a), {log: log.read_text().count("\n") for log in readers}
        if fault != "no fault":
            d.lab("cut", C)
            d.soon("it is offline", lambda: report("status", d.c)["online"], False)
        _work(d.a, chance)
        d.sync(A)
        after = texts(d.a)
        versions = {name: history(d.a / name) for name in after}
        if fault == "a lost feed":
            d.lab("kill", HUB)
            d.lab("start", HUB)
        d.lab("heal", C)

        def missed(log: Path) -> list[str]:
            lines = log.read_text().split("\n")[told[log] : -1]
            last = dict(each for line in lines for each in readers[log](line))
            changed = [
                name for name in NAMES if name in last or before.get(name) != after.get(name)
            ]
            return [name for name in changed if last.get(name) != (name in after)]

        d.soon(f"all is told after {fault}", lambda: [*map(missed, readers)], [[], []])
        d.sync()
        d.expect("the watched folder is right", lambda: texts(d.c), after)
        d.expect("no version is added", lambda: {n: history(d.a / n) for n in after}, versions)

    with _printing(events, *wait), _printing(changes, "rushes", "changes", d.c, "--json"):
        d.soon("inotifywait is ready", lambda: "established" in events.read_text(), True)
        d.soon("`changes` is ready", lambda: "Watching" in changes.read_text(), True)
        for fault in ["no fault", "a cut", "a lost feed", "no fault"]:
            play(fault)
