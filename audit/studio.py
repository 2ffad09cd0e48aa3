"""A lab with a recorder on every workstation."""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from command import CommandError, report, rushes
from prepare import prepare
from record import Log
from survey import write_survey
from view import record_view

OFFICES = {"soho": 6, "leith": 3}
HUBS = ["hub-1", "hub-2", "hub-3"]
STORE = "store-1"
PROJECT = "film"
RECOVERY_S = 120


def machines_of(office: str) -> list[str]:
    return [f"{office}-{number + 1}" for number in range(OFFICES[office])]


MACHINES = [machine for office in OFFICES for machine in machines_of(office)]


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


class Studio:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.seed = folder / "lab", seed
        self.records = folder / "records"
        self.records.mkdir(parents=True)
        self.disks = dict.fromkeys(MACHINES, 0)
        self.recorders: dict[str, subprocess.Popen[bytes]] = {}

    def lab(self, verb: str, *arguments: str) -> None:
        with (self.records / "faults.log").open("a") as log:
            print(f"{time.monotonic():.3f}", verb, *arguments, file=log)
        rushes("lab", verb, "--dir", self.folder, *arguments)

    def project(self, machine: str) -> Path:
        return self.folder / "mounts" / machine / PROJECT

    def data(self, node: str) -> Path:
        return self.folder / "disks" / node / "data"

    def up(self) -> None:
        offices = ",".join(f"{office}={count}" for office, count in OFFICES.items())
        self.lab("up", "--offices", offices, "--cache", "256MiB")
        prepare(self.project(MACHINES[0]))
        for machine in MACHINES:
            rushes("sync", self.project(machine).parent)

    def await_hub(self) -> None:
        """Waits for a whole hub. Losing a disk while another replica waits needs an operator."""

        def whole() -> None:
            for hub in HUBS:
                status = report("admin", "status", "--data", self.data(hub))
                if (
                    not status["leader"]
                    or status["waiting_for"]
                    or sorted(status["voters"]) != HUBS
                ):
                    raise CommandError(f"{hub} has not recovered: {status}")

        eventually(whole)

    def start_recorder(self, machine: str, program: str = "recorder.py") -> None:
        script = Path(__file__).with_name(program)
        flags = [f"--disk={self.disks[machine]}", f"--seed={self.seed}"]
        self.recorders[machine] = subprocess.Popen(
            [sys.executable, script, self.project(machine), self.records, machine, *flags]
        )

    def wipe(self, machines: list[str]) -> None:
        self.lab("wipe", *machines)
        for machine in machines:
            self.kill_recorder(machine)
            self.disks[machine] += 1

    def kill_recorder(self, machine: str) -> None:
        self.recorders[machine].kill()
        self.recorders[machine].wait()

    def log(self, machine: str) -> Log:
        return Log(self.records, machine, self.disks[machine])

    def finish(self) -> None:
        """Stops the load, lets every queue drain, and gathers the rest of the evidence."""
        for recorder in self.recorders.values():
            recorder.terminate()
        self.settle()
        for machine in MACHINES:
            self.start_recorder(machine, "turns.py")
        self.settle()
        self.start_recorder(MACHINES[0], "late.py")
        self.settle()
        for machine in MACHINES:
            record_view(self.project(machine), self.log(machine))
        write_survey(self.project(MACHINES[-1]), self.records)
        verification = report("admin", "verify", "--data", self.data(HUBS[0]))
        (self.records / "verify.json").write_text(json.dumps(verification))

    def settle(self) -> None:
        for machine, recorder in self.recorders.items():
            # One that has only just been started has no handler yet, and has made no call.
            if recorder.wait(RECOVERY_S) not in (0, -signal.SIGTERM):
                raise RuntimeError(f"the recorder on {machine} failed")
        for machine in MACHINES:
            self.drain(machine)

    def drain(self, machine: str) -> None:
        eventually(lambda: rushes("sync", self.project(machine), "--archived", "--timeout", "20s"))

    def down(self) -> None:
        for recorder in self.recorders.values():
            recorder.kill()
        self.lab("down")
