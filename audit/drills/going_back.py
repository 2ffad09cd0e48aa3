"""A bucket, the end of its log or a workstation's disk goes back, and no command hides it."""

import os
import shutil
import subprocess
from functools import partial

from command import report, rushes
from disasters import copy_disk, where
from drills.kit import (
    HUB,
    MIB,
    REFUSED,
    STORE,
    A,
    B,
    C,
    Drill,
    digest,
    digests,
    drill,
    history,
    outcome,
    texts,
)


def _is_told(d: Drill, machine: str, name: str) -> bool:
    notices = report("status", d.host.project(machine))["notices"]
    return any(each["path"].endswith(f"/{name}") for each in notices)


@drill()
def nothing_is_archived_over_lost_or_rotten_blocks(d: Drill) -> None:
    """The bucket's blocks were copied before a save, and all else after it. Then they rot."""
    blocks = d.host.data(STORE).with_name("bucket") / "v1/blocks"
    (d.a / "old").write_text("a1")
    d.sync()
    subprocess.run(["cp", "-a", blocks, d.scratch], check=True)
    take = os.urandom(2 * MIB)
    (d.a / "take").write_bytes(take)
    d.sync()
    kept = d.host.data(STORE) / "bucket-stamp.blocks"
    newest = max(each.stat().st_mtime for each in blocks.glob("*/*"))
    d.soon("the store has stamped it", lambda: kept.stat().st_mtime > newest, True)
    d.lab("stop", A, B, STORE)
    shutil.rmtree(blocks)
    (d.scratch / "blocks").rename(blocks)
    d.lab("start", STORE)
    d.soon("a colleague is told", partial(_is_told, d, C, "take"), True)
    d.lab("start", A, B)
    d.sync(A, C)

    for path in (each for each in blocks.glob("*/*") if each.stat().st_size > 10_000):
        was = path.stat()
        with path.open("r+b") as file:
            file.write(b"rot")
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    subprocess.run(["cp", d.a / "take", d.a / "copy"], check=True)
    rushes("sync", d.a)
    d.sync(C)
    d.lab("wipe", A, B)
    whole = {"copy": digest(take), "old": digest(b"a1"), "take": digest(take)}
    d.expect("what a colleague has called archived", partial(digests, d.c), whole)


@drill(offices="soho=1")
def a_log_that_has_lost_its_end_is_not_taken_for_whole(d: Drill) -> None:
    """The hub and the store that wrote it are lost too."""
    key, bucket = d.scratch / "key", d.host.data(STORE).with_name("bucket")
    key.write_text(d.host.on(HUB, "hub", "recovery-key"))
    for _ in range(2):
        d.host.on(HUB, "hub", "backup")
    sound = set(bucket.glob("v1/log/*/*"))
    (d.a / "f").write_text("a1")
    d.sync()
    end = bucket / "v1/log-end"
    d.soon("the store has noted the end", lambda: int(end.read_text()) > len(sound), True)
    d.lab("wipe", HUB, STORE)
    for segment in set(bucket.glob("v1/log/*/*")) - sound:
        segment.unlink()
    words = ["hub", "restore", "--key-file", key, "--folder", bucket, *where(d.host, HUB)]
    d.refused(*words, node=HUB)
    d.host.on(HUB, *words, "--accept-loss")
    d.lab("start", HUB)
    d.soon("a new store joins", partial(d.lab, "start", STORE), None)

    def shown() -> list[tuple[str, str]]:
        return [(name.partition(",")[0], text) for name, text in texts(d.a).items()]

    d.soon("its author has brought it back", shown, [("f (recovered", "a1")])


@drill()
def a_disk_that_is_put_back_repeats_and_undoes_nothing(d: Drill) -> None:
    """Its copy had a save queued, and lacks a later one and a reservation."""
    (d.a / "reel").mkdir()
    (d.a / "f").write_text("a1")
    d.sync()
    d.lab("pause", HUB)
    (d.a / "f").write_text("a2")
    put_back = copy_disk(d.host, A)
    d.lab("resume", HUB)
    d.sync()
    (d.a / "f").read_text()
    (d.a / "f").write_text("a3")
    rushes("reserve", d.a / "reel", "--for=1h")
    d.sync()
    put_back()
    d.lab("start", A)
    (d.a / "g").write_text("a1")
    syncing = partial(rushes, "sync", d.a, "--timeout=2s")
    d.expect("it is kept out of the reservation", partial(outcome, syncing), REFUSED)
    d.admin("break", f"/{d.a.name}/reel")
    d.sync()
    for top in (d.a, d.c):
        d.expect("the tree", partial(texts, top), {"f": "a3", "g": "a1"})
    d.expect("each save, once", partial(history, d.c / "f"), [f"saved a{n}" for n in (1, 2, 3)])
