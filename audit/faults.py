"""The faults of one round. All are healed by the end."""

import random
import time
from functools import partial

from disasters import DISASTERS
from lab import STORES, UNDO, eventually
from render import commit_render, read_render
from studio import HUBS, MACHINES, OFFICES, Studio, machines_of


def inflict(studio: Studio, seconds: float, chance: random.Random, disaster: str = "") -> None:
    """Outages throughout, with one loss of two office disks and one of a hub's disk among them."""
    start_s = time.monotonic()
    lose_hub = partial(_strike, disaster) if disaster else _lose_hub
    losses = [(chance.uniform(0.2, 0.8) * seconds, loss) for loss in (_lose_two, lose_hub)]
    while (elapsed_s := time.monotonic() - start_s) < seconds or losses:
        time.sleep(chance.uniform(0.5, 2))
        if due := [loss for loss in losses if loss[0] <= elapsed_s]:
            losses.remove(due[0])
            due[0][1](studio, chance)
        else:
            _outages(studio, chance)


def _outages(studio: Studio, chance: random.Random) -> None:
    groups = [
        chance.sample(MACHINES, chance.randint(1, 3)),
        chance.sample(HUBS, chance.choice([1, 1, 3])),
        chance.sample(STORES, chance.choice([1, 2, 2])),
    ]
    faults = [(chance.choice(list(UNDO)), nodes) for nodes in groups if chance.random() < 0.6]
    if chance.random() < 0.25 or not faults:
        faults.append(("cut", [chance.choice(list(OFFICES))]))
    if chance.random() < 0.5:
        machine = chance.choice(MACHINES)
        studio.kill_recorder(machine)
        studio.start_recorder(machine)
    for verb, nodes in faults:
        studio.lab(verb, *nodes)
    time.sleep(chance.uniform(0.3, 4))
    for verb, nodes in reversed(faults):
        studio.lab(UNDO[verb], *nodes)


def _lose_two(studio: Studio, chance: random.Random) -> None:
    """The office cannot reach a store, so that a render is only there when its author goes.

    A neighbour reads it with no store up, and the other office while it is being uploaded.
    """
    *machines, neighbour = chance.sample(machines_of("soho"), 3)

    def read_on(machine: str) -> None:
        if committed:
            studio.kill_recorder(machine)
            read_render(studio.project(machine), studio.log(machine))
            studio.start_recorder(machine)

    studio.await_hub()
    with studio.host.no_route_to_stores(*machines_of("soho")):
        studio.kill_recorder(machines[0])
        committed = commit_render(studio.project(machines[0]), studio.log(machines[0]))
        studio.wipe(machines)
        studio.lab("kill", *STORES)
    read_on(neighbour)
    studio.lab("start", chance.choice(STORES))
    read_on(chance.choice(machines_of("leith")))
    eventually(lambda: studio.lab("start", *machines, *STORES))
    for machine in machines:
        studio.start_recorder(machine)


def _lose_hub(studio: Studio, chance: random.Random) -> None:
    hub = chance.choice(HUBS)
    studio.await_hub()
    studio.lab("wipe", hub)
    eventually(lambda: studio.lab("start", hub))
    studio.await_hub()


def _strike(disaster: str, studio: Studio, chance: random.Random) -> None:
    studio.await_hub()
    strike = DISASTERS[disaster](studio.host)
    time.sleep(chance.uniform(1, 5))
    strike()
