"""The hub's members, backups and clocks."""

import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from functools import partial
from pathlib import Path

from command import report, rushes
from disasters import await_whole_hub, where
from drills.kit import HUB, LONG, STORE, A, B, Drill, drill, texts

BACKUP_FAILS_WITHIN_S = 100
TERM_S = 30
# For a loaded machine to act on a time that has come.
LATENESS_S = 10


@contextmanager
def _under_load(d: Drill) -> Iterator[None]:
    """Every save that `sync` confirmed meanwhile must be there at the end."""
    saved: dict[str, str] = {}
    stopped: list[bool] = []

    def work() -> None:
        while not stopped:
            name = str(len(saved))
            (d.a / name).write_text(name)
            rushes("sync", d.a, "--timeout=60s")
            saved[name] = name

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield
        finally:
            stopped.append(True)
        working.result()
    d.sync(B)
    d.expect("the saves", partial(texts, d.b), saved)


@drill(hubs=3, offices="soho=2")
def replicas_change_while_it_serves(d: Drill) -> None:
    def voters() -> list[str]:
        return sorted(d.ask("status")["voters"])

    def serving() -> int:
        return sum(
            each["state"] in ("leading", "following") for each in d.ask("status")["replicas"]
        )

    with _under_load(d):
        d.admin("revoke", "hub-3")
        d.soon("after a removal", voters, ["hub-1", "hub-2"])
        d.lab("wipe", "hub-3")
        token = d.host.on(HUB, "invite", "--role=hub").strip()
        d.host.on("hub-3", "join", token, "--name=hub-4", *where(d.host, "hub-3"))
        d.lab("start", "hub-3")
        d.soon("after an addition", voters, ["hub-1", "hub-2", "hub-4"])
        d.lab("wipe", "hub-2")
        d.soon("a replacement starts", partial(d.lab, "start", "hub-2"), None)
        d.soon("after a replacement", lambda: [serving(), len(voters())], [3, 3])
        d.lab("kill", "hub-3")
        d.soon("after a loss", serving, 2)
        d.refused("admin", "revoke", "hub-2", node=HUB)
        d.expect("after the refusal", voters, ["hub-1", "hub-2", "hub-4"])


@drill(hubs=3, offices="soho=1", part=LONG)
def a_removal_follows_a_loss_at_once(d: Drill) -> None:
    d.lab("kill", "hub-3")
    d.refused("admin", "revoke", "hub-2", node=HUB)
    (d.a / "d").mkdir()
    d.expect("the hub serves", partial(rushes, "sync", d.a, "--timeout=15s"), "")


@drill(offices="soho=1", part=LONG, launched=True)
def backups_make_themselves(d: Drill) -> None:
    def status(key: str) -> object:
        return d.ask("status")[key]

    first = status("last_backup")
    d.expect("one is older than the first commit", lambda: bool(first), True)
    d.lab("kill", STORE)
    _set_clock(d, HUB, "+25h")
    d.expect("a failure", lambda: bool(status("backup_failure")), True, BACKUP_FAILS_WITHIN_S)
    d.lab("start", STORE)
    d.soon("the failure is over", partial(status, "backup_failure"), None)
    d.soon("the next day's", lambda: status("last_backup") != first, True)


def _set_clock(d: Drill, node: str, shift: str) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    settings = f"LD_PRELOAD={library} FAKETIME={shift} DONT_FAKE_MONOTONIC=1"
    d.run_as(node, f"env {settings} {shutil.which('rushes')}")
    d.lab("kill", node)
    d.lab("start", node)


def _a_term_is_kept(d: Drill, clocks: dict[str, str], restarts: list[str]) -> None:
    """The clocks go wrong during the term. The colleague asks all along."""
    (d.a / "f").write_text("a1")
    d.sync()
    until = datetime.fromisoformat(report("reserve", d.a, f"--for={TERM_S}s")["until"]).timestamp()
    for node, shift in clocks.items():
        _set_clock(d, node, shift)
        await_whole_hub(d.host)
    for hub in restarts:
        d.lab("stop", hub)
        d.lab("start", hub)
        await_whole_hub(d.host)
    d.expect("time is left", lambda: time.time() < until, True)
    d.soon("the next grant", lambda: bool(rushes("reserve", d.b, "--for=1h")), True)
    late_s = time.time() - until
    d.expect(f"{late_s:.1f} s after the end", lambda: 0 <= late_s < LATENESS_S, True)
    d.sync()
    d.expect("the first holder", partial(os.open, d.a / "f", os.O_WRONLY), "EBUSY")


@drill(hubs=3, offices="soho=2", part=LONG, launched=True)
def wrong_clocks_keep_a_term(d: Drill) -> None:
    clocks = {"hub-1": "+1d", "hub-2": "-1d", A: "-2d", B: "+2d"}
    _a_term_is_kept(d, clocks, restarts=["hub-3", "hub-2"] * 2)


@drill(offices="soho=2", part=LONG, launched=True)
def a_lone_replica_runs_ahead(d: Drill) -> None:
    _a_term_is_kept(d, {HUB: "+1d"}, restarts=[])


@drill(offices="soho=2", part=LONG, launched=True)
def a_lone_replica_falls_behind(d: Drill) -> None:
    _a_term_is_kept(d, {HUB: "-1d"}, restarts=[])
