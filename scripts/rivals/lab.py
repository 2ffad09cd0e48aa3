"""A Rushes lab with its own nodes stopped, so that other programs can use its links."""

import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

OFFICE = "soho"
READY_SECONDS = 120

Process = subprocess.Popen[str]
Argument = str | Path | int | float


@dataclass(frozen=True)
class Setup:
    rushes: Path
    size_bytes: int
    uplink: str
    """Empty if no link is shaped."""
    lan: str
    seed: int
    pictures: Path | None = None
    """A folder from `rushes lab footage`, with one movie. Without it, the movie is noise."""
    frames: int = 1

    def link_flags(self) -> list[str]:
        if not self.uplink:
            return ["--namespaces"]
        return [f"--uplink={self.uplink}", f"--lan={self.lan}"]

    @property
    def movie(self) -> str:
        if not self.pictures:
            return "shot.mov"
        return str(json.loads((self.pictures / "manifest.json").read_text())["files"][0]["name"])

    def sequence_flags(self) -> list[str]:
        if self.pictures:
            return [f"--footage={self.pictures}"]
        return [f"--size={self.size_bytes}", f"--seed={self.seed}", f"--frames={self.frames}"]


@dataclass(frozen=True)
class Machine:
    name: str
    ip: str
    netns: str
    mount: Path
    disk: Path


@dataclass(frozen=True)
class Lab:
    setup: Setup
    folder: Path
    origin: Machine
    """Across the uplink, where the store would be."""
    box: Machine
    """In the office, and not a reader."""
    readers: list[Machine]
    router_netns: str

    @property
    def footage(self) -> Path:
        return self.origin.disk / "footage"

    def spawn(
        self, machine: Machine, *command: Argument, environment: Mapping[str, str] | None = None
    ) -> Process:
        """Starts a program on a machine's network. It logs to the lab, so `lab down` ends it."""
        variables = [f"{name}={value}" for name, value in (environment or {}).items()]
        enter = ["nsenter", f"--net=/run/netns/{machine.netns}", "env", "-i", "PATH=/usr/bin:/bin"]
        with (self.folder / "logs" / f"{machine.name}.rival.log").open("a") as log:
            return subprocess.Popen(
                [*enter, *variables, *map(str, command)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

    def output(self, process: Process) -> str:
        printed, _ = process.communicate()
        if process.returncode != 0:
            logs = "".join(log.read_text() for log in (self.folder / "logs").glob("*.rival.log"))
            raise RuntimeError(f"{process.args!r} failed:\n{logs[-2000:]}")
        return printed

    def wait_for_port(self, machine: Machine, port: int) -> None:
        sockets = ["ip", "netns", "exec", machine.netns, "cat", "/proc/net/tcp"]
        address = f"{socket.inet_aton(machine.ip)[::-1].hex().upper()}:{port:04X}"
        wait_until(f"{machine.name} listens", lambda: address in run(*sockets))

    def uplink_bytes(self) -> int:
        counter = "/sys/class/net/uplink/statistics/rx_bytes"
        return int(run("ip", "netns", "exec", self.router_netns, "cat", counter))


def run(*command: Argument) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + READY_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {what}")
        time.sleep(0.05)


@contextmanager
def empty_lab(setup: Setup, readers: int) -> Iterator[Lab]:
    with tempfile.TemporaryDirectory(prefix="rushes-rivals-") as name:
        folder = Path(name)
        shape = [f"--offices={OFFICE}={readers + 1}", "--hubs=1", *setup.link_flags()]
        try:
            state = json.loads(run(setup.rushes, "lab", "up", "--json", "--dir", folder, *shape))
            names = [node["name"] for node in state["nodes"]]
            run(setup.rushes, "lab", "stop", "--dir", folder, *names)
            _, origin, box, *room = [
                Machine(
                    name=node["name"],
                    ip=node["address"].split(":")[0],
                    netns=node["netns"],
                    mount=Path(node["mount"] or folder),
                    disk=Path(node["data"]).parent / "rival",
                )
                for node in state["nodes"]
            ]
            for machine in [origin, box, *room]:
                machine.disk.mkdir()
            lab = Lab(setup, folder, origin, box, room, state["offices"][0]["netns"])
            run(setup.rushes, "lab", "write", lab.footage, *setup.sequence_flags())
            yield lab
        finally:
            run(setup.rushes, "lab", "down", "--dir", folder)
