"""The `sharing` part: its lab, its programs, and faults that aim at single calls and at history."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import product
from random import Random

import mover
import slots
from command import rushes
from disasters import DISASTERS, await_whole_hub
from lab import RECOVERY_S, STORES, UNDO, Lab, eventually
from loner import Loner, crash_order
from sharer import Member

OFFICES = "soho=4,leith=2"


class Troupe:
    """Starts these programs on every workstation."""

    def __init__(self, lab: Lab, *kinds: type[Member]) -> None:
        places = enumerate(product(lab.named("workstation"), kinds), len(lab.scripts))
        self.lab = lab
        self.programs = [
            (machine, f"--kind={kind.__name__}", f"--number={number}")
            for number, (machine, kind) in places
        ]
        self.running = [lab.start("sharer.py", *program) for program in self.programs]

    def stop(self) -> None:
        for program in self.running:
            program.terminate()
        self.lab.wait(*self.running)

    def finish(self, machines: list[str]) -> None:
        left = [program for program in self.programs if program[0] in machines]
        self.lab.wait(*[self.lab.start("sharer.py", *program, "--finish") for program in left])


def drain(lab: Lab, machines: list[str]) -> None:
    for machine in machines * 2:
        eventually(partial(rushes, "sync", lab.project(machine).parent, "--timeout=20s"))


def outage(lab: Lab, chance: Random) -> None:
    machines, hubs = lab.named("workstation"), lab.named("hub")
    nodes = chance.choice([chance.sample(machines, 2), chance.sample(hubs, 1), hubs, STORES])
    verb = chance.choice(list(UNDO))
    lab.lab(verb, *nodes)
    time.sleep(chance.uniform(0.3, 4))
    lab.lab(UNDO[verb], *nodes)


def _crash_on_return(lab: Lab, chance: Random) -> None:
    machine = chance.choice(lab.named("workstation"))
    order = crash_order(lab.records, machine)
    order.with_suffix(".new").write_text(str(lab.node(machine)["pid"]))
    order.with_suffix(".new").rename(order)
    deadline_s = time.monotonic() + RECOVERY_S
    taken = order.with_suffix(".taken")
    while not taken.exists() and time.monotonic() < deadline_s:
        time.sleep(0.05)
    time.sleep(0.3)
    lab.lab("kill", machine)
    lab.lab("start", machine)
    taken.unlink()


def _rot(lab: Lab, chance: Random) -> None:
    blocks = lab.data(chance.choice(lab.named("workstation"))) / "cache/blocks"
    for block in blocks.glob("*/*"):
        with suppress(OSError), block.open("r+b") as file:
            file.seek(block.stat().st_size // 2)
            file.write(b"rot")


FAULTS: list[Callable[[Lab, Random], None]] = [outage, outage, _crash_on_return, _rot]


def _inflict(lab: Lab, seconds: float, chance: Random) -> None:
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        time.sleep(chance.uniform(0.3, 1.5))
        chance.choice(FAULTS)(lab, chance)


def sharing(lab: Lab, seconds: float, disaster: str = "roll-back") -> None:
    lab.up(OFFICES, f"--cache={lab.cache}", f"--stores={len(STORES)}", "--rtt=20ms")
    machines, chance = lab.named("workstation"), Random(lab.seed)
    top = lab.project(machines[0])
    slots.prepare(top)
    mover.prepare(top)
    for machine in machines:
        (top / machine).mkdir()
    drain(lab, machines)
    programs = Troupe(lab, slots.Counter, slots.Counter, Loner, mover.Mover)
    _inflict(lab, seconds / 3, chance)
    await_whole_hub(lab)
    strike = DISASTERS[disaster](lab)
    time.sleep(chance.uniform(1, 5))
    _crash_on_return(lab, chance)
    strike()
    _inflict(lab, seconds / 2, chance)
    programs.stop()
    drain(lab, machines)
    programs.finish(machines)
