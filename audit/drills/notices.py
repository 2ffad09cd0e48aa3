"""Who hears that their work has gone, by each route, and who is left in peace."""

import subprocess
from functools import partial
from pathlib import Path

from command import report
from drills.kit import Drill, drill

# Each takes away `f`, whose second version is the owner's.
DIRECT = {
    "redirect": "echo new >f",
    "copy": "echo new >g; cp g f",
    "move": "echo new >g; mv g f",
    "truncate": "truncate -s 0 f",
    "link": "ln -sf g f",
    "delete": "rm f",
    "rename-and-delete": "mv f g; rm g",
    "backup": "mv f f~; echo new >f; rm f~",
}
# What this deletes is newer than the script's first notice, so it may get one of its own.
APPENDING = {"append-and-delete": "echo more >>f; rm f"}
ROUTES = DIRECT | APPENDING


def _take_away(d: Drill, top: Path, routes: dict[str, str], user: str | None = None) -> None:
    for route in routes:
        (d.a / route).mkdir()
        for text in ("a1", "a2"):
            (d.a / route / "f").write_text(text)
    d.sync()
    for route, script in routes.items():
        words = ["sh", "-ec", script]
        subprocess.run(words, cwd=top / route, user=user, check=True, stdout=subprocess.DEVNULL)
    d.sync()


def _listed(top: Path) -> list[str]:
    return sorted({Path(each["path"]).parent.name for each in report("notices", top)})


def _shown(top: Path) -> int:
    return len(report("status", top)["notices"])


@drill(offices="soho=2")
def unread_work_is_told_by_every_route(d: Drill) -> None:
    _take_away(d, d.b, DIRECT)
    d.expect("the list", partial(_listed, d.a), sorted(DIRECT))
    d.soon("one script, one notice", partial(_shown, d.a), 1)
    _take_away(d, d.b, APPENDING | {"restore": "rushes restore f --version=1"})
    d.expect("the rest", partial(_listed, d.a), sorted([*ROUTES, "restore"]))


@drill(offices="soho=2")
def work_that_was_read_goes_quietly(d: Drill) -> None:
    _take_away(d, d.b, {route: f"cksum f; {script}" for route, script in ROUTES.items()})
    # The shell's read is not the saver's own, so only a plain deletion is silent.
    quiet = sorted(set(ROUTES) - {"delete", "rename-and-delete"})
    d.expect("the list", partial(_listed, d.a), quiet)

    def are_quiet() -> list[bool]:
        return [
            "may not have had your latest work" in it["text"]
            for it in report("status", d.a)["notices"]
        ]

    d.soon("they are one quiet line", are_quiet, [True])


@drill("--mount-arg=--allow-other", offices="soho=1")
def another_unix_user_is_a_colleague(d: Drill) -> None:
    d.open_to_all()
    _take_away(d, d.a, ROUTES, "nobody")
    d.expect("a notice", lambda: _shown(d.a) > 0, True, patience_s=10)
    d.expect("the list", partial(_listed, d.a), sorted(ROUTES))
