"""The parts of a round. Each has a lab of its own, as each allows different faults."""

import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import faults
import footage
import outsider
from drill import play_all
from drills import DRILLS
from drills.kit import LONG, QUICK, UPGRADE
from full import MOUNT_DESCRIPTORS
from lab import STORES, UNDO, Lab
from sharing import sharing
from studio import Studio
from witness import salvage, witness

Result = TypeVar("Result")
AUTHOR = "leith-1"
VIEWERS = {
    "soho-1": ["--reel=dpx"],
    "soho-2": ["--reel=dpx", "--unplugged"],
    "soho-3": ["--reel=exr", "--way=backwards"],
    "soho-4": ["--reel=exr", "--way=mapped"],
    "soho-5": ["--reel=movie", "--unplugged"],
    "soho-6": ["--reel=movie", "--way=mapped", "--unplugged"],
}
IDLE = "soho-7"
# Slow enough that the footage is still cold at the last outage.
UPLINK = "20mbit"
DEFAULT_SECONDS = 30
# Outages may run into each other, so together they stay well under the 30 s that a read waits.
MIN_OUTAGE_S, MAX_OUTAGE_S = 1.5, 16


def work(lab: Lab, seconds: float, inflict: Callable[[Studio, float], None] | None = None) -> None:
    studio = Studio(lab)
    studio.up()
    (inflict or partial(faults.inflict, chance=random.Random(lab.seed)))(studio, seconds)
    studio.finish()


def work_through(lab: Lab, seconds: float, disaster: str) -> None:
    work(lab, seconds, partial(faults.inflict, chance=random.Random(lab.seed), disaster=disaster))


def cases(
    lab: Lab, _: float, settings: dict[str, list[str]] | None = None, all_projects: str = "off"
) -> None:
    machines = {"a": "soho-1", "b": "leith-1", "c": "soho-2"}
    lab.up("soho=2,leith=1", "--hubs=1", "--cache=256MiB")
    if settings:
        lab.configure(list(machines.values()), **settings)
    lab.wait(*[lab.start("cases.py", name, f"--desk={desk}") for desk, name in machines.items()])
    outsider.shut_out(lab, insider=machines["b"], outsider=machines["c"], all_projects=all_projects)


def screen_take(lab: Lab, take: int, outages: Callable[[], Result]) -> Result:
    viewers = [lab.start("viewer.py", m, f"--take={take}", *flags) for m, flags in VIEWERS.items()]
    for viewer in viewers:
        assert viewer.stdout
        viewer.stdout.readline()
    result = outages()
    # A viewer that a signal kills is a result: its log ends in an unfinished call.
    for viewer in viewers:
        viewer.wait(600)
    return result


def _interrupt(lab: Lab, seconds: float, chance: random.Random) -> tuple[str, str]:
    """The outages that stall everyone come first, so that the reels are still cold at the rest.

    Returns how to bring back the store that was in use. Until then only the other can serve.
    """
    shares = [chance.random() ** 3 for _ in range(3)]
    lengths_s = [MIN_OUTAGE_S + min(seconds / 4, MAX_OUTAGE_S) * s / sum(shares) for s in shares]
    peers, both, one = chance.choices(list(UNDO), k=3)
    bystanders = [IDLE, "hub-1"][: chance.randint(1, 2)]
    in_use, spare = chance.sample(STORES, 2)
    unplugged = [machine for machine, flags in VIEWERS.items() if "--unplugged" in flags]
    unplugged = chance.sample(unplugged, chance.randint(1, len(unplugged)))
    stalls = [
        (("cut", "soho"), ("heal", "soho")),
        ((both, *STORES), (UNDO[both], in_use)),
    ]
    chance.shuffle(stalls)
    together = chance.random() < 0.3
    for fault, undo in stalls:
        lab.lab(*fault)
        if fault is stalls[0][0]:
            lab.lab(peers, *bystanders)
        time.sleep(lengths_s.pop())
        if not together:
            lab.lab(*undo)
            time.sleep(chance.uniform(0, 1))
    for _, undo in stalls if together else []:
        lab.lab(*undo)
        time.sleep(chance.uniform(0, 1))
    lab.lab(UNDO[both], spare)
    lab.lab(one, in_use)
    lab.lab("cut", *unplugged)
    time.sleep(lengths_s.pop())
    lab.lab("heal", *unplugged)
    lab.lab(UNDO[peers], *bystanders)
    return UNDO[one], in_use


def _screen_both_takes(lab: Lab, seconds: float) -> None:
    interrupt = partial(_interrupt, lab, seconds, random.Random(lab.seed))
    lab.lab(*screen_take(lab, 1, interrupt))
    lab.run("footage.py", AUTHOR, "--take=2")
    screen_take(lab, 2, interrupt)


def screening(
    lab: Lab, seconds: float, screen: Callable[[Lab, float], None] = _screen_both_takes
) -> None:
    # The smaller cache cannot hold a reel.
    cache = random.Random(lab.seed).choice(["16MiB", "512MiB"])
    offices = f"soho={len(VIEWERS) + 1},leith=1"
    lab.up(
        offices, f"--stores={len(STORES)}", f"--uplink={UPLINK}", "--rtt=20ms", f"--cache={cache}"
    )
    lab.run(
        "footage.py",
        AUTHOR,
        f"--frames={round(footage.FRAMES * max(1, seconds / DEFAULT_SECONDS))}",
    )
    screen(lab, seconds)


def full(lab: Lab, _: float, free: Callable[[Path], None] = Path.unlink) -> None:
    """One workstation's queue fills its disk, another program the next's. One lacks descriptors."""
    queued, crowded, starved, colleague = "soho-1", "soho-2", "soho-3", "leith-1"
    ballast = lab.data(crowded).with_name("ballast")
    lab.up("soho=3,leith=1", "--hubs=1", "--tmpfs=160MiB", "--cache=64MiB")
    stop = random.Random(lab.seed).choice(["kill", "stop"])

    def overfill(machine: str, *flags: str) -> None:
        lab.run("full.py", machine, *flags)
        lab.lab(stop, machine)
        lab.lab("start", machine)
        lab.run("full.py", machine, *flags)

    lab.lab("kill", STORES[0])
    overfill(queued)
    lab.lab("start", STORES[0])
    lab.run("full.py", queued, "--freed")
    overfill(crowded, f"--ballast={ballast}")
    free(ballast)
    lab.run("full.py", crowded, "--freed")
    lab.lab("stop", starved)
    lab.lab("start", starved, under=["prlimit", f"--nofile={MOUNT_DESCRIPTORS}"])
    lab.run("full.py", starved, "--handles")
    lab.run("full.py", starved, "--freed")
    lab.run("full.py", colleague, "--read")


def _drills_of(part: str) -> Callable[[Lab, float], None]:
    return partial(play_all, [name for name, plan in DRILLS.items() if plan.part == part])


PARTS: dict[str, Callable[[Lab, float], None]] = {
    "work": work,
    "cases": cases,
    "screening": screening,
    "full": full,
    "sharing": sharing,
    "witness": witness,
    "salvage": salvage,
    **{part: _drills_of(part) for part in (QUICK, LONG, UPGRADE)},
}
USUAL = ["work", "cases", "screening", "full", "witness", QUICK]
