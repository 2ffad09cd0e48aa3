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

ROLES = [slots.Counter.ROLE, slots.Counter.ROLE, Loner.ROLE, mover.Mover.ROLE]
OFFICES = "soho=4,leith=2"


def _outage(lab: Lab, chance: Random) -> None:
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


FAULTS: list[Callable[[Lab, Random], None]] = [_outage, _outage, _crash_on_return, _rot]


def _inflict(lab: Lab, seconds: float, chance: Random) -> None:
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        time.sleep(chance.uniform(0.3, 1.5))
        chance.choice(FAULTS)(lab, chance)


def sharing(lab: Lab, seconds: float, disaster: str = "roll-back") -> None:
    lab.up(OFFICES, "--cache=256MiB", f"--stores={len(STORES)}", "--rtt=20ms")
    machines, chance = lab.named("workstation"), Random(lab.seed)
    top = lab.project(machines[0])
    slots.prepare(top)
    mover.prepare(top)
    for machine in machines:
        (top / machine).mkdir()
    programs = [
        partial(lab.start, "sharer.py", machine, f"--role={role}", f"--number={number}")
        for number, (machine, role) in enumerate(product(machines, ROLES))
    ]

    def drain() -> None:
        for machine in machines * 2:
            eventually(partial(rushes, "sync", lab.project(machine).parent, "--timeout=20s"))

    drain()
    running = [start() for start in programs]
    _inflict(lab, seconds / 3, chance)
    await_whole_hub(lab)
    strike = DISASTERS[disaster](lab)
    time.sleep(chance.uniform(1, 5))
    _crash_on_return(lab, chance)
    strike()
    _inflict(lab, seconds / 2, chance)
    for program in running:
        program.terminate()
    lab.wait(*running)
    drain()
    lab.wait(*[start("--finish") for start in programs])
