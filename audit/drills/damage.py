"""A disk alters what it was given."""

import json
import os
from functools import partial
from pathlib import Path

from command import report, rushes
from disasters import await_whole_hub
from drills.kit import HUB, LONG, MIB, A, Drill, digest, digests, drill, outcome

SIZES = {"small": 2_000, "medium": 300_000, "large": 12 * MIB}


def _flip(folder: Path, sample: bytes) -> int:
    """Changes a bit in every copy of these bytes, and returns how many there were."""
    count = 0
    for path in (each for each in folder.rglob("*") if each.is_file()):
        data = path.read_bytes()
        if sample in data:
            count += data.count(sample)
            with path.open("r+b") as file:
                file.write(data.replace(sample, bytes([sample[0] ^ 1]) + sample[1:]))
    return count


def _damage_a_queued_save(d: Drill, size: int) -> None:
    (d.a / "f").write_text("a1")
    d.sync()
    d.lab("stop", HUB, "store-1")
    data, sound = os.urandom(size), os.urandom(size)
    (d.a / "f").write_bytes(data)
    (d.a / "g").write_bytes(sound)
    d.lab("stop", A)
    d.expect("it is on the disk", lambda: _flip(d.host.data(A), data[size // 2 :][:32]) > 0, True)
    d.refused("export-queue", d.scratch / "queue", node=A)
    d.lab("start", HUB, "store-1")
    d.lab("start", A)

    def read_by_colleague() -> dict[str, str]:
        rushes("sync", d.b)
        return digests(d.b)

    d.soon("the sound save", read_by_colleague, {"f": digest(b"a1"), "g": digest(sound)})
    d.soon("a notice", lambda: "damaged" in json.dumps(report("status", d.a)["notices"]), True)
    d.expect("its versions", lambda: len(report("history", d.b / "f")), 1)
    d.expect("its author's read", lambda: outcome((d.a / "f").read_bytes) in (b"a1", "EIO"), True)


@drill(offices="soho=2")
def a_small_queued_save_is_damaged(d: Drill) -> None:
    _damage_a_queued_save(d, SIZES["small"])


@drill(offices="soho=2")
def a_large_queued_save_is_damaged(d: Drill) -> None:
    _damage_a_queued_save(d, SIZES["large"])


@drill(offices="soho=2", part=LONG)
def sync_fails_for_a_damaged_save(d: Drill) -> None:
    _damage_a_queued_save(d, SIZES["medium"])
    d.refused("sync", d.a, "--timeout=20s")
    d.expect("safe", lambda: report("status", d.a)["safe_to_shut_down"], False)


@drill(hubs=3, offices="soho=2", part=LONG)
def a_replica_is_damaged(d: Drill) -> None:
    """It stops, and a workstation that joins after its replacement sees the true name."""
    name = "a-name-that-is-easy-to-find"
    (d.a / name).write_text("a1")
    d.sync()
    d.lab("stop", HUB)
    d.expect("it is on the disk", lambda: _flip(d.host.data(HUB), name.encode()) > 0, True)
    outcome(partial(d.lab, "start", HUB))
    d.soon("it says so", lambda: "is damaged" in Path(d.host.node(HUB)["log"]).read_text(), True)
    (d.a / "g").write_text("a2")
    d.sync()
    d.lab("wipe", HUB)
    d.lab("start", HUB)
    await_whole_hub(d.host)
    d.lab("kill", "hub-2")
    d.lab("wipe", "soho-2")
    d.soon("a new disk joins", partial(d.lab, "start", "soho-2"), None)
    d.sync()
    d.expect("the tree", partial(digests, d.b), {name: digest(b"a1"), "g": digest(b"a2")})
