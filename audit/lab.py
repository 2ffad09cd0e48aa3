"""A lab, and the scripts that run on its workstations."""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import product
from pathlib import Path

from command import CommandError, rushes
from prepare import prepare
from record import Json

PROJECT = "film"
CACHE = "256MiB"
RECOVERY_S = 120
STORES = ["store-1", "store-2"]
UNDO = {"kill": "start", "pause": "resume", "cut": "heal"}


def eventually(attempt: Callable[[], object]) -> None:
    """Repeats a command that fails while the studio is still recovering."""
    deadline_s = time.monotonic() + RECOVERY_S
    while True:
        try:
            attempt()
            return
        except CommandError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.5)


class Lab:
    def __init__(self, folder: Path, seed: int, cache: str = CACHE) -> None:
        self.folder, self.seed, self.cache = folder / "lab", seed, cache
        self.records = folder / "records"
        self.records.mkdir(parents=True, exist_ok=True)
        self.scripts: list[subprocess.Popen[bytes]] = []

    def lab(self, verb: str, *arguments: str, under: Sequence[str] = ()) -> None:
        with (self.records / "faults.log").open("a") as log:
            print(f"{time.monotonic():.3f}", verb, *arguments, file=log)
        rushes("lab", verb, "--dir", self.folder, *arguments, under=under)

    def project(self, machine: str) -> Path:
        return self.folder / "mounts" / machine / PROJECT

    def data(self, node: str) -> Path:
        return self.folder / "disks" / node / "data"

    def state(self) -> Json:
        return dict(json.loads((self.folder / "lab.json").read_text()))

    def node(self, name: str) -> Json:
        """An office's name gives its router."""
        state = self.state()
        return dict(next(n for n in state["nodes"] + state["offices"] if n["name"] == name))

    def named(self, role: str) -> list[str]:
        return [node["name"] for node in self.state()["nodes"] if node["role"] == role]

    def inside(self, name: str) -> list[str]:
        netns = self.node(name)["netns"]
        return ["nsenter", f"--net=/run/netns/{netns}"] if netns else []

    @contextmanager
    def no_route_to_stores(self, *machines: str) -> Iterator[None]:
        """Their uploads wait, and the hub still commits. The lab needs namespaces."""

        def routes(verb: str) -> None:
            for machine, store in product(machines, self.named("store")):
                host = self.node(store)["address"].rpartition(":")[0]
                words = [*self.inside(machine), "ip", "route", verb, "unreachable", host]
                subprocess.run(words, check=True)

        assert all(map(self.inside, machines))
        routes("add")
        yield
        routes("del")

    def on(self, node: str, *words: object) -> str:
        """Runs a command as that node's administrator would."""
        return rushes(*words, "--data", self.data(node), under=self.inside(node))

    def admin(self, hub: str, *arguments: str) -> Json:
        return dict(json.loads(self.on(hub, "admin", *arguments, "--json")))

    def up(self, offices: str, *flags: str) -> None:
        self.lab("up", "--offices", offices, *flags)
        mounts = sorted((self.folder / "mounts").iterdir())
        prepare(mounts[0] / PROJECT)
        for mount in mounts:
            rushes("sync", mount)

    def configure(self, machines: list[str], **drive: list[str]) -> None:
        """Restarts those workstations with these lists in their `[drive]` settings."""
        self.lab("stop", *machines)
        lines = [f"{key.replace('_', '-')} = {value}\n" for key, value in drive.items()]
        for machine in machines:
            (self.data(machine) / "settings.toml").write_text("".join(["[drive]\n", *lines]))
        self.lab("start", *machines)

    def start(self, script: str, machine: str, *flags: str) -> subprocess.Popen[bytes]:
        where = [self.project(machine), self.records, machine, f"--seed={self.seed}"]
        words = [sys.executable, Path(__file__).with_name(script), *where, *flags]
        self.scripts.append(subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE))
        return self.scripts[-1]

    def run(self, script: str, machine: str, *flags: str) -> None:
        self.wait(self.start(script, machine, *flags))

    def wait(self, *scripts: subprocess.Popen[bytes], patience_s: float = 3 * RECOVERY_S) -> None:
        for script in scripts:
            # One that has only just been started has no handler yet, and has made no call.
            if script.wait(patience_s) not in (0, -signal.SIGTERM):
                raise RuntimeError(f"{script.args!r} failed")

    def down(self) -> None:
        for script in self.scripts:
            script.kill()
        if self.folder.exists():
            self.lab("down")
