"""The bucket as the hub's witness: away, all that is left, or put back to an older copy."""

import os
import re
from functools import partial
from pathlib import Path

from command import report
from disasters import copy_disk, lose_bucket, restore, where
from drills.kit import (
    HUB,
    LONG,
    MIB,
    STORE,
    A,
    B,
    C,
    Drill,
    digest,
    digests,
    drill,
    history,
    names,
    outcome,
    texts,
)


@drill("--namespaces", offices="soho=3")
def nothing_is_confirmed_without_the_bucket(d: Drill) -> None:
    """Not even a folder, or a large save of which the office has three copies."""
    (d.a / "f").write_text("a1")
    d.sync()
    texts(d.b)
    d.lab("kill", STORE)
    large = os.urandom(10 * MIB)
    (d.a / "d").mkdir()
    (d.a / "large").write_bytes(large)
    for name in ("d", "large"):
        d.refused("sync", d.a / name, "--timeout=2s")
    d.expect("safe", lambda: report("status", d.a)["safe_to_shut_down"], False)
    d.expect("a colleague's listing", partial(names, d.b), ["f"])
    d.expect("a first listing", partial(names, d.host.project("soho-3")), ["f"])
    d.expect("a cached read", (d.b / "f").read_text, "a1")
    d.lab("start", STORE)
    d.sync()
    d.expect("once it is back", partial(names, d.b), ["d", "f", "large"])
    d.expect("every byte", partial(digests, d.b), {"f": digest(b"a1"), "large": digest(large)})


@drill()
def only_the_bucket_and_the_key_are_left(d: Drill) -> None:
    """Nobody has asked for a backup, and no time passes after the last commit."""
    key, bucket = d.scratch / "key", d.host.data(STORE).with_name("bucket")
    key.write_text(d.host.on(HUB, "hub", "recovery-key"))
    d.admin("revoke", C)
    (d.b / "reel").mkdir()
    until = report("reserve", d.b / "reel", "--for=1h")["until"]
    saved = {f"f{number}": f"a{number}" for number in range(20)}
    for name, text in saved.items():
        (d.a / name).write_text(text)
    d.sync(A)
    d.lab("wipe", HUB, STORE, A, B, C)
    d.host.on(HUB, "hub", "restore", "--key-file", key, "--folder", bucket, *where(d.host, HUB))
    d.lab("start", HUB)
    for node in (STORE, A):
        d.soon(f"a new {node} joins", partial(d.lab, "start", node), None)
    d.sync(A)
    d.expect("the saves", partial(texts, d.a), saved)
    d.expect("the reservation", lambda: [r["until"] for r in report("reservations", d.a)], [until])
    d.expect("the revocation", lambda: C in [each["name"] for each in d.ask("machines")], False)


@drill(offices="soho=2")
def an_outdated_replica_confirms_nothing(d: Drill) -> None:
    """It comes back in the new hub's place, to a workstation that knows no other.

    At first no store can tell it that it is outdated.
    """
    (d.a / "f").write_text("a1")
    d.sync()
    texts(d.b)
    d.lab("stop", B)
    strike = restore(d.host)
    bring_back_old = copy_disk(d.host, HUB, "outdated")
    strike()
    (d.a / "f").write_text("a2")
    d.sync(A)
    bring_back_new = copy_disk(d.host, HUB, "restored")
    d.lab("stop", A, STORE)
    bring_back_old()
    outcome(partial(d.lab, "start", HUB))
    d.lab("start", B)
    (d.b / "d").mkdir()
    (d.b / "f").write_text("b1")
    d.refused("sync", d.b / "d", "--timeout=5s")
    outcome(partial(d.lab, "start", STORE))
    for name in ("d", "f"):
        d.refused("sync", d.b / name, "--timeout=3s")
    bring_back_new()
    d.lab("start", HUB, A)
    d.sync()
    d.expect("at the end", partial(history, d.a / "f"), ["saved a1", "saved a2", "side b1"])
    d.expect("its folder", (d.a / "d").is_dir, True)


def _unnoted(name: str) -> str:
    return re.sub(r" \((\w+), [^)]*\)", r" (\1)", name)


def _told(top: Path, words: str) -> list[str]:
    notices = report("status", top)["notices"]
    return sorted({_unnoted(Path(each["path"]).name) for each in notices if words in each["text"]})


@drill()
def lost_saves_come_back_beside_their_files(d: Drill) -> None:
    """Their author is away at first, and a colleague meanwhile saves on what the hub has."""
    for name in ("edited", "contested", "renamed", "deleted"):
        (d.a / name).write_text("a1")
    d.sync()
    strike = lose_bucket(d.host)
    (d.a / "d").mkdir()
    for name, text in [("edited", "a2"), ("edited", "a3"), ("contested", "a2"), ("d/new", "a1")]:
        (d.a / name).write_text(text)
    (d.a / "renamed").rename(d.a / "moved")
    (d.a / "deleted").unlink()
    d.sync()
    d.lab("stop", A)
    strike()
    d.sync(B)
    d.expect("what the hub has", (d.b / "contested").read_text, "a1")
    (d.b / "contested").write_text("b1")
    d.sync(B)
    d.lab("start", A)
    d.sync()
    tree = dict.fromkeys(("edited", "renamed", "deleted", "d/new (recovered)"), "a1")
    tree |= {"edited (recovered)": "a3", "contested": "b1", "contested (recovered)": "a2"}

    def shown(top: Path) -> dict[str, str]:
        return {_unnoted(name): text for name, text in texts(top).items()}

    for top in (d.a, d.b, d.c):
        d.expect("the tree", partial(shown, top), tree)
        d.expect("it is told", partial(_told, top, "gone back"), [top.parent.name])
    for path in d.c.glob("edited (*"):
        d.expect("each save, once", partial(history, path), ["saved a2", "saved a3"])
    d.expect("other changes", lambda: {"deleted", "moved"} <= set(_told(d.a, "undone")), True)


@drill(offices="soho=1", cache="16MiB", part=LONG)
def a_save_that_nobody_has_is_named_as_lost(d: Drill) -> None:
    strike = lose_bucket(d.host)
    saved = {f"f{number}": os.urandom(7 * MIB) for number in range(8)}
    for name, data in saved.items():
        (d.a / name).write_bytes(data)
        d.sync()
    strike()
    d.sync()
    lost = _told(d.a, "has lost its save")
    d.expect("the cache could not hold all", lambda: bool(lost), True)
    d.expect(
        "the others",
        lambda: {_unnoted(name): found for name, found in digests(d.a).items()},
        {f"{name} (recovered)": digest(data) for name, data in saved.items() if name not in lost},
    )
