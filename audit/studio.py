"""A lab with a recorder and a crew on every workstation."""

import json
import subprocess

from command import rushes
from disasters import await_whole_hub
from lab import RECOVERY_S, STORES, Lab, eventually
from record import Log
from survey import write_survey

OFFICES = {"soho": 6, "leith": 3}
HUBS = ["hub-1", "hub-2", "hub-3"]


def machines_of(office: str) -> list[str]:
    return [f"{office}-{number + 1}" for number in range(OFFICES[office])]


MACHINES = [machine for office in OFFICES for machine in machines_of(office)]


class Studio:
    def __init__(self, lab: Lab) -> None:
        self.lab, self.project, self.data, self.host = lab.lab, lab.project, lab.data, lab
        self.disks = dict.fromkeys(MACHINES, 0)
        self.workers: dict[str, list[subprocess.Popen[bytes]]] = {}

    def up(self) -> None:
        offices = ",".join(f"{office}={count}" for office, count in OFFICES.items())
        # A far hub leaves room for a change to cross an answer that is on its way.
        links = ["--rtt=40ms"] if self.host.seed % 2 == 0 else ["--namespaces"]
        self.host.up(offices, f"--cache={self.host.cache}", f"--stores={len(STORES)}", *links)
        for machine in MACHINES:
            self.start_recorder(machine)

    def await_hub(self) -> None:
        """Waits for a whole hub. Losing a disk while another replica waits needs an operator."""
        await_whole_hub(self.host)

    def start(self, script: str, machine: str, *flags: str) -> subprocess.Popen[bytes]:
        return self.host.start(script, machine, f"--disk={self.disks[machine]}", *flags)

    def start_recorder(self, machine: str) -> None:
        flags = ["--slow-heavy"] if self.host.seed % 3 == 0 else []
        recorder = self.start("recorder.py", machine, *flags)
        self.workers[machine] = [recorder, self.start("crew.py", machine)]

    def wipe(self, machines: list[str]) -> None:
        self.lab("wipe", *machines)
        for machine in machines:
            self.kill_recorder(machine)
            self.disks[machine] += 1

    def kill_recorder(self, machine: str) -> None:
        for worker in self.workers[machine]:
            worker.kill()
            worker.wait()

    def log(self, machine: str) -> Log:
        return Log(self.host.records, machine, self.disks[machine])

    def finish(self) -> None:
        """Stops the load, lets every queue drain, and gathers the rest of the evidence."""
        workers = [worker for machine in MACHINES for worker in self.workers[machine]]
        for worker in workers:
            worker.terminate()
        self.settle(*workers)
        self.settle(*[self.start("turns.py", machine) for machine in MACHINES])
        self.settle(self.start("late.py", MACHINES[0]))
        self.host.wait(*[self.start("view.py", machine) for machine in MACHINES])
        write_survey(self.project(MACHINES[-1]), self.host.records)
        verification = self.host.admin(HUBS[0], "verify")
        (self.host.records / "verify.json").write_text(json.dumps(verification))

    def settle(self, *scripts: subprocess.Popen[bytes]) -> None:
        self.host.wait(*scripts, patience_s=RECOVERY_S)
        for machine in MACHINES:
            self.drain(machine)

    def drain(self, machine: str) -> None:
        mount = self.project(machine).parent
        eventually(lambda: rushes("sync", mount, "--archived", "--timeout", "20s"))
