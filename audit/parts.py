"""The four parts of a round. Each has a lab of its own, as each allows different faults."""

import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import faults
import footage
from lab import STORES, UNDO, Lab
from studio import Studio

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
UPLINK = "40mbit"
DEFAULT_SECONDS = 30
MIN_OUTAGE_S, MAX_OUTAGE_S = 1.5, 16


def work(lab: Lab, seconds: float, inflict: Callable[[Studio, float], None] | None = None) -> None:
    studio = Studio(lab)
    studio.up()
    (inflict or partial(faults.inflict, chance=random.Random(lab.seed)))(studio, seconds)
    studio.finish()


def cases(lab: Lab, _: float, settings: dict[str, list[str]] | None = None) -> None:
    machines = {"a": "soho-1", "b": "leith-1"}
    lab.up("soho=1,leith=1", "--hubs=1", "--cache=256MiB")
    if settings:
        lab.configure(list(machines.values()), **settings)
    lab.wait(*[lab.start("cases.py", name, f"--desk={desk}") for desk, name in machines.items()])


def screen_take(lab: Lab, take: int, outages: Callable[[], None]) -> None:
    viewers = [lab.start("viewer.py", m, f"--take={take}", *flags) for m, flags in VIEWERS.items()]
    for viewer in viewers:
        assert viewer.stdout
        viewer.stdout.readline()
    outages()
    # A viewer that a signal kills is a result: its log ends in an unfinished call.
    for viewer in viewers:
        viewer.wait(600)


def _screen_both_takes(lab: Lab, seconds: float) -> None:
    chance = random.Random(lab.seed)
    unplugged = [machine for machine, flags in VIEWERS.items() if "--unplugged" in flags]

    def outages(lost: tuple[str, str]) -> None:
        """One store then stays away, so the reels can only end if the other takes over."""
        each = [
            ("cut", ["soho"]),
            ("cut", chance.sample(unplugged, chance.randint(1, len(unplugged)))),
            (chance.choice(list(UNDO)), STORES),
            (chance.choice(list(UNDO)), [IDLE, "hub-1"][: chance.randint(1, 2)]),
        ]
        # They may run into each other, so together they stay under the limit. One often has most.
        shares = [chance.random() ** 3 for _ in each]
        total_s = min(seconds / 4, MAX_OUTAGE_S)
        chance.shuffle(each)
        healed = 0
        for count, ((verb, nodes), share) in enumerate(zip(each, shares, strict=True), start=1):
            lab.lab(verb, *nodes)
            time.sleep(MIN_OUTAGE_S + total_s * share / sum(shares))
            if count == len(each) or chance.random() < 0.7:
                for verb, nodes in each[healed:count]:
                    lab.lab(UNDO[verb], *nodes)
                healed = count
                time.sleep(chance.uniform(0, 0.5))
        lab.lab(*lost)

    for take, store in enumerate(chance.sample(STORES, 2), start=1):
        if take > 1:
            lab.run("footage.py", AUTHOR, f"--take={take}")
        verb = chance.choice(list(UNDO))
        screen_take(lab, take, partial(outages, (verb, store)))
        lab.lab(UNDO[verb], store)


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
    """One workstation's queue fills its disk, and another program fills the next one's."""
    queued, crowded, colleague = "soho-1", "soho-2", "leith-1"
    ballast = lab.data(crowded).with_name("ballast")
    lab.up("soho=2,leith=1", "--hubs=1", "--tmpfs=160MiB", "--cache=64MiB")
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
    lab.run("full.py", colleague, "--read")


PARTS: dict[str, Callable[[Lab, float], None]] = {
    "work": work,
    "cases": cases,
    "screening": screening,
    "full": full,
}
