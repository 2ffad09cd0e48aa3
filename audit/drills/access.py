"""Who may see and do what: viewers, outsiders, tokens, revoked machines and other accounts."""

import os
import shutil
import subprocess
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path

from command import report, rushes
from drills.kit import HUB, A, B, C, Drill, drill, names, texts
from record import Json

SECRET = "unannounced"
# The audit log's times are whole seconds.
ROUNDING_S = 1


def busy_project(d: Drill, top: Path) -> None:
    """Gives a project of A's a conflict, a deletion, a reservation and a warm order."""
    theirs = d.c.with_name(top.name)
    (top / "d").mkdir(parents=True)
    for name in ("f", "gone", "contested"):
        (top / "d" / f"{name}-{top.name}").write_text("a1")
    d.sync()
    (theirs / f"d/contested-{top.name}").read_text()
    (top / f"d/contested-{top.name}").write_text("a2")
    (top / f"d/gone-{top.name}").unlink()
    d.sync()
    (theirs / f"d/contested-{top.name}").write_text("c1")
    d.sync()
    rushes("reserve", top / f"d/f-{top.name}", "--for=1h")
    rushes("warm", top)


def said(*words: object) -> str:
    """All that a command prints, whether or not it fails."""
    done = subprocess.run(["rushes", *map(str, words)], capture_output=True, text=True, timeout=60)
    return done.stdout + done.stderr


@drill()
def an_outsider_hears_no_name(d: Drill) -> None:
    d.restrict(B, "editor")
    busy_project(d, d.a.with_name(SECRET))
    d.sync()

    def mentions(machine: str) -> list[str]:
        top, data = d.host.project(machine).parent, d.host.data(machine)
        commands: list[list[object]] = [
            [verb, top] for verb in ("status", "conflicts", "reservations", "trash", "copies")
        ]
        commands += [
            ["admin", verb, "--data", data]
            for verb in ("status", "machines", "users", "reservations", "audit", "verify")
        ]
        heard = [w for w in commands if SECRET in said(*w) + said(*w, "--json")]
        return [str(words[0]) for words in heard] + [n for n in names(top) if n == SECRET]

    insider = {"conflicts", "reservations", "trash", SECRET}
    d.expect("an insider", lambda: insider <= set(mentions(C)), True)
    d.expect("the outsider", partial(mentions, B), [])
    file = d.b.with_name(SECRET) / f"d/f-{SECRET}"
    d.expect("a guessed path", file.read_text, "ENOENT")
    for verb in ("history", "restore", "pin", "warm"):
        d.refused(verb, file)
    version = Path(report("history", d.a.with_name(SECRET) / f"d/f-{SECRET}")[0]["file"])
    d.expect("a version's path", (d.b.parent / version.relative_to(d.a.parent)).exists, False)


@drill()
def a_viewer_changes_nothing(d: Drill) -> None:
    busy_project(d, d.a)
    (d.a / "empty").mkdir()
    (d.a / "f").write_text("a1")
    (d.a / "f").write_text("a2")
    d.sync()
    d.restrict(B, "viewer")
    d.restrict(C, "editor")
    before, logged, file = texts(d.a), d.ask("audit"), d.b / "f"
    changes: dict[str, Callable[[], object]] = {
        "save": partial(file.write_text, "b1"),
        "create": (d.b / "new").touch,
        "truncate": partial(os.truncate, file, 0),
        "rename": partial(file.rename, d.b / "g"),
        "delete": file.unlink,
        "make a folder": (d.b / "e").mkdir,
        "delete a folder": (d.b / "empty").rmdir,
        "link": partial((d.b / "l").symlink_to, "f"),
        "mode": partial(file.chmod, 0o600),
        "time": partial(os.utime, file, (1, 1)),
        "attribute": partial(os.setxattr, file, "user.k", b"v"),
        "make a project": d.b.with_name("other").mkdir,
        "rename the project": partial(d.b.rename, d.b.with_name("other")),
        "an editor renames the project": partial(d.c.rename, d.c.with_name("other")),
    }
    for what, change in changes.items():
        d.expect(what, change, "EACCES")
    d.expect("the reason", lambda: str(file) in str(report("status", d.b)["notices"]), True)
    d.refused("reserve", file, "--for=1h")
    d.refused("restore", file, "--version=1")
    d.refused("restore", d.b / "d/gone-film")
    d.refused("resolve", d.b, "--keep=current")
    for machine in (B, C):
        user = f"user-{machine}"
        d.refused("admin", "grant", user, "film", "admin", node=machine)
        d.refused("admin", "user", user, "--admin=on", node=machine)
        d.refused("admin", "revoke", A, node=machine)
        d.refused("admin", "break", "/film/d/f-film", node=machine)
        d.refused("admin", "sign-in", f"--user=user-{A}", node=machine)
        d.refused("invite", "--office=soho", node=machine)
    d.sync()
    d.expect("the tree", partial(texts, d.b), before)
    d.expect("the audit log", partial(d.ask, "audit"), logged)


@drill(offices="soho=1")
def a_token_does_what_it_says(d: Drill) -> None:
    def invite(*flags: str) -> str:
        return d.host.on(HUB, "invite", "--office=leith", *flags).strip()

    def joining(token: str, name: str) -> list[object]:
        return ["join", token, f"--name={name}", "--listen=127.0.0.1:1", "--data", d.scratch / name]

    brief, withdrawn = invite("--for=1s"), invite()
    d.admin("uninvite", withdrawn)
    twice = invite("--uses=2", "--user=ann", "--all-projects")
    racers = [
        subprocess.Popen(
            ["rushes", *map(str, joining(twice, f"racer-{number}"))],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for number in range(8)
    ]
    d.expect("of eight at once", lambda: sum(racer.wait(60) == 0 for racer in racers), 2)
    rushes(*joining(once := invite(), "ben"))
    time.sleep(1 + ROUNDING_S)
    for name, token in {"late": brief, "withdrawn": withdrawn, "again": once}.items():
        d.refused(*joining(token, name))
    d.expect(
        "who joined",
        lambda: sorted([m["user"], m["role"]] for m in d.ask("machines") if m["office"] == "leith"),
        [["ann", "workstation"], ["ann", "workstation"], ["ben", "workstation"]],
    )
    d.expect(
        "their rights",
        lambda: {u["user"]: [u["admin"], u["all_projects"]] for u in d.ask("users")},
        {"ann": [False, True], "ben": [False, False], f"user-{A}": [False, True]},
    )


@drill()
def a_revoked_machine_stays_out(d: Drill) -> None:
    (d.a / "f").write_text("a1")
    (d.c / "cold").write_bytes(os.urandom(1 << 20))
    d.sync()
    rushes("reserve", d.b / "f", "--for=1h")
    names(d.b)
    d.expect("before", (d.b / "f").read_text, "a1")
    held = (d.b / "open").open("w")
    d.admin("revoke", B)
    d.sync(A)
    d.expect("its reservation", partial(report, "reservations", d.a), [])
    (d.a / "cold").read_bytes()
    (d.a / "later").write_text("a2")
    d.sync(A)
    for restarted in ([], [B], [HUB, "store-1", A, B]):
        if restarted:
            d.lab("kill", *restarted)
            d.lab("start", *restarted)
        d.soon(
            "it is told", lambda: "revoked" in str(report("status", d.b)["offline_reason"]), True
        )
        if not restarted:
            held.write("b1")
            held.close()
        d.expect("its queue", lambda: report("status", d.b)["queued"], 1)
        d.expect("a new save", partial((d.b / "theirs").write_text, "b1"), "EIO")
        d.refused("sync", d.b, "--timeout=1s")
        d.expect("a later save", (d.b / "later").read_text, "EIO")
        d.expect("blocks that it never had", lambda: len((d.b / "cold").read_bytes()), "EIO")
        d.expect("blocks that it has", (d.b / "f").read_text, "EIO")
    d.sync(A)
    d.expect("the tree", partial(names, d.a), ["cold", "f", "later"])


@drill(offices="soho=1")
def another_account_is_kept_out(d: Drill) -> None:
    (d.a / "f").write_text("a1")
    d.sync()
    d.open_to_all()
    # Its own folder may be below one that the account cannot enter.
    programs = Path(shutil.which("rushes") or "").parent

    def may(*words: object) -> bool:
        done = subprocess.run(
            list(map(str, words)), cwd=programs, user="nobody", group="nogroup", capture_output=True
        )
        return done.returncode == 0

    d.expect("it runs commands", partial(may, "./rushes", "--version"), True)
    d.expect("it reaches the lab", partial(may, "ls", d.a.parents[1], d.host.data(A).parent), True)
    for words in (
        ["ls", d.a],
        ["cat", d.a / "f"],
        ["touch", d.a / "g"],
        ["ls", d.host.data(A)],
        ["cat", d.host.data(A) / "enrolment"],
        ["./rushes", "status", d.a],
        ["./rushes", "history", d.a / "f"],
        ["./rushes", "reserve", d.a, "--for=1h"],
        ["./rushes", "admin", "sign-in", "--data", d.host.data(A)],
    ):
        d.expect(" ".join(map(str, words)), partial(may, *words), False)


def _logs(d: Drill, machine: str, action: str, change: Callable[[], object]) -> None:
    """The change makes one entry. With no action given, any will do."""
    last, started_s = d.ask("audit")[-1]["number"], time.time()
    change()
    d.sync()

    def is_true(entry: Json) -> bool:
        at_s = datetime.fromisoformat(entry["time"]).timestamp()
        return (
            started_s - ROUNDING_S <= at_s <= time.time() + ROUNDING_S
            and entry["machine"] == machine
            and entry["user"].endswith(machine)
            and action in ("", entry["action"])
        )

    entries = d.ask("audit", f"--after={last}")
    d.expect(f"{action}: {entries}", lambda: list(map(is_true, entries)), [True])


@drill(offices="soho=1")
def attributes_are_logged(d: Drill) -> None:
    _logs(d, A, "save", partial((d.a / "f").write_text, "a1"))
    _logs(d, A, "", partial((d.a / "f").chmod, 0o600))
    _logs(d, A, "", partial(os.setxattr, d.a, "user.k", b"v"))


@drill(offices="soho=2")
def every_change_is_logged(d: Drill) -> None:
    file, theirs, logs = d.a / "f", d.b / "f", partial(_logs, d)
    logs(A, "save", partial(file.write_text, "a1"))
    theirs.read_text()
    logs(A, "save", partial(file.write_text, "a2"))
    logs(B, "save", partial(theirs.write_text, "b1"))
    logs(B, "resolve", partial(rushes, "resolve", theirs, "--keep=mine"))
    logs(A, "restore", partial(rushes, "restore", file, "--version=1"))
    logs(B, "mkdir", (d.b / "d").mkdir)
    logs(A, "rename", partial(file.rename, d.a / "d/g"))
    logs(B, "rename", partial((d.b / "d").rename, d.b / "e"))
    logs(B, "reserve", partial(rushes, "reserve", d.b / "e", "--for=1h"))
    logs(HUB, "break", partial(d.admin, "break", "/film/e"))
    logs(A, "delete", (d.a / "e/g").unlink)
    logs(A, "delete", (d.a / "e").rmdir)
    logs(HUB, "grant", partial(d.admin, "grant", f"user-{B}", "film", "admin"))
    logs(HUB, "invite", partial(d.host.on, HUB, "invite", "--office=soho"))
