"""The hub is restored or overridden, and loses nothing, whenever its workstations return."""

import os
import shutil
from collections.abc import Callable
from functools import partial

from command import report, rushes
from disasters import DISASTERS, Strike
from drills.kit import (
    LONG,
    QUICK,
    A,
    B,
    Drill,
    conflicts,
    drill,
    history,
    names,
    texts,
)

Mark = Callable[[], Strike]


def _mark(d: Drill, way: str) -> Strike:
    strike = DISASTERS[way](d.host)
    d.sync()
    return strike


def _after_each_loss(script: Callable[[Drill, Mark], None]) -> None:
    for way, part in (("restore", QUICK), ("override", LONG), ("lost-segment", LONG)):

        def play(d: Drill, way: str = way) -> None:
            script(d, partial(_mark, d, way))

        play.__name__ = f"{script.__name__}_after_{way.replace('-', '_')}"
        drill(part=part)(play)


def _await_online(d: Drill, machine: str) -> None:
    def state() -> tuple[bool, bool]:
        status = report("status", d.host.project(machine))
        return status["online"], any("gone back" in each["text"] for each in status["notices"])

    d.soon(f"{machine} is online, and says of no loss", state, (True, False))


@_after_each_loss
def reads_do_not_go_back(d: Drill, mark: Mark) -> None:
    (d.a / "f").write_text("a1")
    d.sync()
    strike = mark()
    (d.a / "f").write_text("a2")
    d.sync()
    d.expect("before", (d.b / "f").read_text, "a2")
    d.lab("stop", A)
    strike()
    _await_online(d, B)
    d.expect("with its author away", (d.b / "f").read_text, "a2")
    d.lab("kill", B)
    d.lab("start", B)
    d.soon("after a crash", (d.b / "f").read_text, "a2")
    d.lab("start", A)
    d.sync()
    d.expect("at the end", partial(history, d.c / "f"), ["saved a1", "saved a2"])


@_after_each_loss
def changes_keep_their_order(d: Drill, mark: Mark) -> None:
    """B's changes each followed one of A's, and reach the hub first. B may create no project."""
    d.restrict(B, "editor")
    for name in ("cut", "edited"):
        (d.a / name).write_text(f"{name} 1")
    d.sync()
    (d.b / "cut").read_text()
    strike = mark()
    (d.a / "cut").rename(d.a / "approved")
    (d.a / "edited").write_text("edited 2")
    (d.a / "secret").write_text("a1")
    (d.a / "scratch").mkdir()
    d.sync()
    d.expect("the old name", (d.b / "cut").exists, False)
    (d.b / "cut").write_text("draft")
    (d.b / "edited").rename(d.b / "final")
    (d.b / "secret").unlink()
    (d.b / "scratch/notes").write_text("b1")
    d.sync()
    shutil.rmtree(d.a / "scratch")
    d.sync()
    d.lab("stop", A)
    strike()
    _await_online(d, B)
    d.lab("start", A)
    d.sync()
    for top in (d.a, d.b, d.c):
        tree = {"approved": "cut 1", "cut": "draft", "final": "edited 2"}
        d.expect("the tree", partial(texts, top), tree)
        d.expect("the projects", partial(names, top.parent), [top.name])


@_after_each_loss
def choices_stand(d: Drill, mark: Mark) -> None:
    for name in ("restored", "untrashed", "mine", "both"):
        (d.a / name).write_text("a1")
    d.sync()
    (d.a / "restored").write_text("a2")
    (d.a / "untrashed").unlink()
    for name in ("mine", "both"):
        (d.b / name).read_text()
        (d.a / name).write_text("a2")
        d.sync(A, B)
        (d.b / name).write_text("b1")
    d.sync()
    strike = mark()
    rushes("restore", d.a / "restored", "--version=1")
    rushes("restore", d.a / "untrashed")
    for name in ("mine", "both"):
        rushes("resolve", d.b / name, "--keep", name)
    d.sync()
    before = texts(d.a)
    d.expect("before", lambda: sorted(before.values()), ["a1", "a1", "a2", "b1", "b1"])
    strike()
    d.sync()
    d.expect("the tree", partial(texts, d.c), before)
    d.expect("conflicts", partial(conflicts, d.c), [])


@_after_each_loss
def a_reservation_stands(d: Drill, mark: Mark) -> None:
    (d.a / "reel").mkdir()
    (d.a / "reel/f").write_text("a1")
    d.sync()
    strike = mark()
    until = report("reserve", d.a / "reel", "--for=1h")["until"]
    d.sync()
    strike()
    d.sync()
    d.expect("its end", lambda: [each["until"] for each in report("reservations", d.c)], [until])
    d.expect("a colleague's save", partial(os.open, d.c / "reel/f", os.O_WRONLY), "EBUSY")
    d.refused("reserve", d.c / "reel", "--for=1h")
