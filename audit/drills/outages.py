"""What a workstation shows while its changes wait, and what they become."""

import os
import shutil
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import files
from command import report, rushes
from drills.kit import HUB, LONG, MIB, STORE, A, B, C, Drill, conflicts, drill, history, texts

CRASHES = 5


def _size_read(path: Path) -> int:
    return len(path.read_bytes())


def _await_news(d: Drill) -> None:
    """B's changes have reached A, whose own `sync` would wait for the store."""
    (d.b / "news").mkdir()
    rushes("sync", d.b)
    d.soon("the news", (d.a / "news").exists, True)
    d.expect("its save is queued", lambda: report("status", d.a)["queued"] > 0, True)


@drill(offices="soho=1")
def a_crash_follows_the_close(d: Drill) -> None:
    for turn in range(CRASHES):
        for name in ("emptied", "saved"):
            (d.a / f"{name}{turn}").write_text("old")
        d.sync()
        pid = d.host.node(A)["pid"]
        (d.a / f"saved{turn}").write_text("new")
        os.close(os.open(d.a / f"emptied{turn}", os.O_WRONLY | os.O_TRUNC))
        os.kill(pid, signal.SIGKILL)
        d.lab("kill", A)
        d.lab("start", A)
        d.expect("a save", (d.a / f"saved{turn}").read_text, "new")
        d.expect("an emptying", (d.a / f"emptied{turn}").read_text, "")


@drill("--namespaces", offices="soho=2")
def a_folder_is_deleted_under_a_queued_save(d: Drill) -> None:
    (d.a / "d").mkdir()
    (d.a / "d/old").write_text("a1")
    d.sync()
    with d.host.no_route_to_stores(A, B):
        (d.a / "d/f").write_text("a2")
        shutil.rmtree(d.b / "d")
        _await_news(d)
        d.expect("while it waits", partial(texts, d.a), {"d/f": "a2"})
    d.sync()
    d.expect("at the end", partial(texts, d.b), {"d/f": "a2"})


@drill("--namespaces", offices="soho=2")
def moves_cross_behind_a_queued_save(d: Drill) -> None:
    for folder in ("x", "y"):
        (d.a / folder).mkdir()
        (d.a / folder / "f").write_text(folder)
    d.sync()
    texts(d.b)
    with d.host.no_route_to_stores(A, B):
        (d.a / "x/new").write_text("a1")
        (d.a / "x").rename(d.a / "y/x")
        (d.b / "y").rename(d.b / "x/y")
        _await_news(d)
        d.expect("while it waits", lambda: sorted(texts(d.a).values()), ["a1", "x", "y"])
    d.sync()
    for top in (d.a, d.b):
        d.expect("at the end", partial(texts, top), {"x/f": "x", "x/new": "a1", "x/y/f": "y"})


def _return_in_turn(d: Drill, first: str, *others: str) -> None:
    d.lab("pause", *others)
    d.lab("start", HUB)
    d.sync(first)
    for machine in others:
        d.lab("resume", machine)
        d.sync(machine)
    d.sync()


@drill()
def two_make_one_rename(d: Drill) -> None:
    for name in ("cut", "new"):
        (d.a / name).write_text(name)
    d.sync()
    for top in (d.a, d.b, d.c):
        texts(top)
    d.lab("stop", HUB)
    for top in (d.a, d.b):
        (top / "new").rename(top / "cut")
    (d.c / "cut").write_text("c1")
    (d.b / "cut").read_text()
    _return_in_turn(d, A, C, B)
    rushes("resolve", d.a / "cut", "--keep=current")
    d.sync()
    (d.b / "cut").write_text("b1")
    d.sync()
    d.expect("a save on the newest version", partial(texts, d.a), {"cut": "b1"})


def _save_with_backup(path: Path, text: str, vacant_s: float = 0) -> None:
    path.read_text()
    path.rename(f"{path}~")
    time.sleep(vacant_s)
    path.write_text(text)


def _backups_meet(d: Drill, vacant_s: float) -> None:
    (d.a / "f").write_text("a1")
    d.sync()
    texts(d.b)
    d.lab("stop", HUB)
    for top, author in ((d.a, "a"), (d.b, "b")):
        _save_with_backup(top / "f", f"{author}2")
        _save_with_backup(top / "f", f"{author}3", vacant_s)
    if not vacant_s:
        (d.b / "f~").unlink()
    _return_in_turn(d, A, B)
    d.expect("conflicts", partial(conflicts, d.a), ["f"])
    rushes("resolve", d.a / "f", "--keep=current")
    d.expect("the next save", partial(_save_with_backup, d.a / "f", "a4"), None)


@drill(offices="soho=2")
def prompt_backups_meet(d: Drill) -> None:
    _backups_meet(d, 0)


@drill(offices="soho=2", part=LONG)
def slow_backups_meet(d: Drill) -> None:
    _backups_meet(d, files.REFILL_S + 1)


@drill()
def a_refill_outlasts_a_resolve(d: Drill) -> None:
    (d.b / "f").write_text("b1")
    d.sync()
    (d.a / "f").read_text()
    d.lab("stop", HUB)
    (d.a / "f").unlink()
    (d.b / "f").write_text("b2")
    _return_in_turn(d, B, A)
    rushes("resolve", d.c / "f", "--keep=current")
    d.sync()
    (d.b / "f").unlink()
    d.sync()
    (d.a / "f").write_text("a1")
    d.sync()
    d.expect("the outdated save", lambda: "side a1" in history(d.c / "f"), True)


@drill("--uplink=20mbit", "--rtt=20ms", offices="soho=1,leith=1", part=LONG)
def a_player_waits_offline(d: Drill) -> None:
    """Another program's read of the player's frame does not wait with it."""
    frames = [f"shot.{number:04}.dpx" for number in range(30)]
    for frame in frames:
        (d.c / frame).write_bytes(os.urandom(900_000))
    d.sync()
    at = d.scratch / "at"
    script = (
        "import sys\nfor f in sys.argv[2:]: open(sys.argv[1], 'w').write(f); open(f, 'rb').read()"
    )
    with subprocess.Popen(["python3", "-c", script, at, *frames], cwd=d.a) as player:
        d.soon("it plays", lambda: at.read_text() > frames[3], True)
        d.lab("cut", A)
        d.soon("online", lambda: report("status", d.a)["online"], False)
        time.sleep(3)
        started_s = time.monotonic()
        d.expect("the frame", lambda: _size_read(d.a / at.read_text()), "EIO")
        d.expect("at once", lambda: time.monotonic() - started_s < 10, True)
        d.lab("heal", A)
        d.expect("the player's exit", player.wait, 0)


@drill(offices="soho=2")
def a_refill_outlasts_a_restart(d: Drill) -> None:
    (d.a / "f").write_text("a1")
    d.sync()
    with (d.b / "f").open("r+") as theirs:
        theirs.read()
        (d.a / "f").unlink()
        d.sync()
        theirs.write("b1")
    d.sync()
    d.lab("stop", A)
    d.lab("start", A)
    d.sync()
    d.expect("the refill", partial((d.a / "f").write_text, "a2"), len("a2"))


@drill()
def a_conflict_stays_at_its_name(d: Drill) -> None:
    """An outdated save arrives just after a slow save has renamed the file to its backup."""
    (d.a / "f").write_text("a1")
    d.sync()
    for top in (d.a, d.b, d.c):
        texts(top)
    d.lab("stop", HUB)
    for top, text in ((d.b, "b1"), (d.c, "c1")):
        (top / "f").write_text(text)
    (d.a / "f").rename(d.a / "f~")
    time.sleep(files.REFILL_S + 1)
    _return_in_turn(d, B, A, C)
    (d.a / "f").write_text("a2")
    d.sync()
    d.expect("conflicts", partial(conflicts, d.a), ["f"])


@drill(offices="soho=1,leith=1", part=LONG)
def a_read_waits_for_a_store_and_no_longer(d: Drill) -> None:
    for name in ("first", "second"):
        (d.c / name).write_bytes(os.urandom(3 * MIB))
    d.sync()
    d.lab("kill", STORE)
    for name, least_s, most_s in (("first", 28, 40), ("second", 0, 5)):
        started_s = time.monotonic()
        d.expect(name, partial(_size_read, d.a / name), "EIO")
        waited_s = time.monotonic() - started_s
        d.expect(f"after {waited_s:.1f} s", partial(bool, least_s <= waited_s < most_s), True)
    d.lab("start", STORE)
    d.soon("once it is back", partial(_size_read, d.a / "first"), 3 * MIB)


@drill(offices="soho=2", part=LONG)
def spellings_meet_offline(d: Drill) -> None:
    for top in (d.a, d.b):
        texts(top)
    d.lab("stop", HUB)
    for top, text, spellings in ((d.a, "a1", "Shot caf\u00e9"), (d.b, "b1", "shot cafe\u0301")):
        for name in spellings.split():
            (top / name).write_text(text)
    _return_in_turn(d, A, B)
    for name in ("Shot", "caf\u00e9"):
        d.expect(name, partial(history, d.b / name), ["saved a1", "side b1"])
