"""Where blocks are, what survives with them, and how often they cross the uplink."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import pictures
from command import report, rushes
from drills.kit import LONG, MIB, PATIENCE_S, STORE, Drill, digest, digests, drill

ROOM = [f"soho-{number}" for number in range(1, 8)]
OFFICES = f"soho={len(ROOM)},leith=1"
# Headers, acknowledgements and the hub's answers.
UPLINK_OVERHEAD = 1.15


def _shoot(folder: Path, count: int, size: int) -> dict[str, str]:
    frames = {f"shot.{number:04}.dat": os.urandom(size) for number in range(count)}
    for name, data in frames.items():
        (folder / name).write_bytes(data)
    return {name: digest(data) for name, data in frames.items()}


@drill(offices="soho=4,leith=1")
def an_archive_outlives_its_office(d: Drill) -> None:
    """Coded pictures, a large save, a sparse one, and copies that share their blocks."""
    chance = Random(d.host.seed)
    saved = {
        "shot.1001.dpx": pictures.dpx(chance),
        "shot.1001.exr": pictures.exr(chance),
        "reel.v210": b"".join(pictures.v210(chance) for _ in range(5)),
        "large": chance.randbytes(20 * MIB),
    }
    for name, data in saved.items():
        (d.a / name).write_bytes(data)
    with (d.a / "sparse").open("wb") as file:
        file.write(b"head")
        file.seek(40 * MIB)
        file.write(b"tail")
    saved["sparse"] = b"head".ljust(40 * MIB, b"\0") + b"tail"
    for name, data in list(saved.items()):
        subprocess.run(["cp", d.a / name, d.a / f"copy-{name}"], check=True)
        with (d.a / f"copy-{name}").open("r+b") as file:
            file.seek(100_000)
            file.write(b"patch")
        saved[f"copy-{name}"] = data[:100_000] + b"patch" + data[100_005:]
    rushes("sync", d.a, "--archived")
    d.lab("wipe", *ROOM[:4])
    d.lab("kill", STORE)
    d.lab("start", STORE)
    rushes("sync", d.c)
    d.expect("every byte", partial(digests, d.c), {n: digest(data) for n, data in saved.items()})


@drill("--namespaces", offices="soho=4,leith=1")
def two_machines_go_before_the_archive(d: Drill) -> None:
    author, *others = ROOM[:4]
    lost, survivor = Random(d.host.seed).sample(others, 2)
    with d.host.no_route_to_stores(author, *others):
        frames = _shoot(d.a, 1, 20 * MIB)
        rushes("sync", d.a, f"--timeout={PATIENCE_S}s")
        d.refused("sync", d.a, "--archived", "--timeout=1s")
        d.lab("wipe", author, lost)
        top = d.host.project(survivor)
        rushes("sync", top)
        d.expect("in its office", partial(digests, top), frames)
    rushes("sync", d.c)
    d.soon("it is archived", lambda: report("copies", d.c)["archived"], True)
    d.expect("in the other office", partial(digests, d.c), frames)


@drill("--namespaces", offices=OFFICES, part=LONG)
def three_copies_come_back(d: Drill) -> None:
    """With no store in reach, machines are destroyed two at a time, and replaced."""
    frames = _shoot(d.c, 12, 3 * MIB)
    d.sync()
    rushes("warm", d.a)
    with d.host.no_route_to_stores(*ROOM):
        chance = Random(d.host.seed)
        for _ in range(4):
            *lost, witness = chance.sample(ROOM, 3)
            d.lab("wipe", *lost)
            top = d.host.project(witness)
            rushes("sync", top)
            d.soon("copies", lambda top=top: min(report("copies", top)["min_copies"], 3), 3)  # type: ignore[misc]
            d.lab("start", *lost)
        rushes("sync", d.a)
        d.expect("every byte", partial(digests, d.a), frames)


@drill("--uplink=400mbit", "--rtt=20ms", offices=OFFICES, part=LONG)
def a_room_pulls_once(d: Drill) -> None:
    count, size = 40, 3 * MIB
    frames = _shoot(d.c, count, size)
    d.sync()

    def received() -> int:
        office = d.host.node("soho")
        counter = f"/sys/class/net/{office['interface']}/statistics/rx_bytes"
        return int(
            subprocess.check_output(["ip", "netns", "exec", office["netns"], "cat", counter])
        )

    before = received()
    with ThreadPoolExecutor(len(ROOM)) as pool:
        read = list(pool.map(digests, map(d.host.project, ROOM)))
    pulls = (received() - before) / (count * size)
    d.expect("every byte", lambda: read, [frames] * len(ROOM))
    d.expect(f"{pulls:.2f} pulls", lambda: 1 <= pulls < UPLINK_OVERHEAD, True)
