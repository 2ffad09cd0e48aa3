"""A studio of an earlier release is killed at work, and upgraded in the manual's order."""

import os
import shutil
from functools import partial
from pathlib import Path
from random import Random

import pictures
from command import report, rushes
from drills.kit import (
    EARLIER,
    MIB,
    STORE,
    UPGRADE,
    A,
    B,
    C,
    Drill,
    conflicts,
    digest,
    digests,
    drill,
    history,
)


def _present_path() -> str:
    return os.environ["PATH"].removeprefix(f"{Path(os.environ[EARLIER]).parent}:")


def _upgrade(d: Drill, *nodes: str) -> None:
    d.lab("kill", *nodes)
    for node in nodes:
        d.run_as(node, shutil.which("rushes", path=_present_path()) or "")
    d.lab("start", *nodes)


@drill(hubs=3, part=UPGRADE, launched=True)
def everything_opens_after_an_upgrade(d: Drill) -> None:
    """The earlier release is first on PATH, for as long as the workstations run it."""
    saved = {name: os.urandom(12 * MIB) for name in ("archived", "queued", "offline")}
    (d.a / "d").mkdir()
    (d.a / "d/archived").write_bytes(saved["archived"])
    for name in ("edited", "contested", "trashed", "raced", "stale"):
        (d.a / name).write_text("a1")
    d.sync()
    for top in (d.b, d.c):
        digests(top)
    (d.a / "trashed").unlink()
    for name in ("contested", "stale"):
        (d.a / name).write_text("a2")
    d.sync()
    (d.b / "contested").write_text("b1")
    until = report("reserve", d.a / "d", "--for=1h")["until"]
    d.sync()
    d.lab("kill", *d.host.named("hub"), STORE)
    (d.a / "d/queued").write_bytes(saved["queued"])
    (d.a / "edited").write_text("a2")
    (d.a / "edited").rename(d.a / "renamed")
    (d.a / "raced").write_text("a2")
    _upgrade(d, *d.host.named("hub"))
    _upgrade(d, STORE)
    d.expect("an old workstation", lambda: report("status", d.c)["online"], False)
    d.expect(
        "its read", lambda: digest((d.c / "d/archived").read_bytes()), digest(saved["archived"])
    )
    (d.c / "offline").write_bytes(saved["offline"])
    (d.c / "raced").write_text("c1")
    os.environ["PATH"] = _present_path()
    for machine in (A, B, C):
        _upgrade(d, machine)
        d.sync(machine)
    (d.b / "stale").write_text("b1")
    d.sync()
    for name, data in saved.items():
        file = d.b / ("" if name == "offline" else "d") / name
        d.expect(name, lambda file=file: digest(file.read_bytes()), digest(data))  # type: ignore[misc]
    for name, versions in {
        "renamed": ["saved a1", "saved a2"],
        "raced": ["saved a1", "saved a2", "side c1"],
        "contested": ["saved a1", "saved a2", "side b1"],
        "stale": ["saved a1", "saved a2", "side b1"],
        "trashed": ["saved a1", "deleted "],
    }.items():
        d.expect(name, partial(history, d.b / name), versions)
    d.expect("conflicts", partial(conflicts, d.b), ["contested", "raced", "stale"])
    d.expect("a reservation", lambda: [r["until"] for r in report("reservations", d.b)], [until])
    d.expect("the store", lambda: d.ask("verify")["faults"], [])

    (d.a / "last").write_text("a1")
    d.lab("kill", A)
    d.run_as(A, os.environ[EARLIER])
    d.expect("going back", partial(d.lab, "start", A), "refused")
    _upgrade(d, A)
    d.sync()
    rushes("resolve", d.b, "--keep=both")
    d.expect("after that", (d.b / "last").read_text, "a1")


@drill(cache="64MiB", part=UPGRADE, launched=True)
def an_earlier_cache_is_read_and_then_makes_way(d: Drill) -> None:
    chance = Random(d.host.seed)

    def shoot(folder: str, count: int) -> dict[str, str]:
        frames = {f"{number}.dat": chance.randbytes(3 * MIB) for number in range(count)}
        frames["coded.dpx"] = pictures.dpx(chance)
        (d.a / folder).mkdir()
        for name, data in frames.items():
            (d.a / folder / name).write_bytes(data)
        d.sync()
        return {name: digest(data) for name, data in frames.items()}

    saved = {"pinned": shoot("pinned", 3), "read": shoot("read", 8)}
    rushes("pin", d.c / "pinned")
    digests(d.c)
    _upgrade(d, *d.host.named("hub"), STORE)
    d.lab("kill", STORE)
    os.environ["PATH"] = _present_path()
    _upgrade(d, A, B, C)
    for folder, frames in saved.items():
        d.expect(f"{folder}, with no store", partial(digests, d.c / folder), frames)
    d.lab("start", STORE)
    later = shoot("later", 50)
    d.expect("later footage", partial(digests, d.c / "later"), later)

    def fits() -> bool:
        files = (d.host.data(C) / "cache").rglob("*")
        return 0 < sum(file.stat().st_blocks * 512 for file in files) < 72 * MIB

    d.soon("the cache keeps to its size", fits, True)
    d.lab("kill", STORE, C)
    d.lab("start", C)
    d.expect("the pin, afterwards", partial(digests, d.c / "pinned"), saved["pinned"])
