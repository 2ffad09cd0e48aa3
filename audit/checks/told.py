"""Whoever saved a version is told if a colleague replaces or deletes it without having read it."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import PurePosixPath

from checks.witnessed import survey
from content import EMPTY
from evidence import hub_seconds
from history import NEVER_CURRENT
from intruder import FOLDER, Intruder
from layout import original
from record import Json
from trials import Trials


def owed(trials: Trials) -> Iterator[tuple[str, Json, Json]]:
    """Each name, version and successor of which an author who survived must have heard."""
    survivors = {call.machine for call in trials.calls(Intruder.ROLE, "final-notices")}
    # A read that failed may have had all of the bytes.
    reads = {
        (call.machine, call.result.get("content", call.path))
        for call in trials.calls(Intruder.ROLE, "read")
    }
    for name, versions in survey(trials)[FOLDER].items():
        for old, new in pairwise(each for each in versions if each["kind"] not in NEVER_CURRENT):
            author, colleague = old["workstation"], new["workstation"]
            is_work = old["content"] not in (None, EMPTY) and author in survivors - {colleague}
            if is_work and not reads & {(colleague, old["content"]), (colleague, original(name))}:
                yield original(name), old, new


def check(trials: Trials) -> Iterator[str]:
    notices = [
        (call.machine, original(PurePosixPath(notice["path"]).name), hub_seconds(notice["time"]))
        for call in trials.calls(Intruder.ROLE, "final-notices")
        for notice in call.result.get("notices", [])
    ]
    for name, old, new in owed(trials):
        times_s = (at_s for *whose, at_s in notices if whose == [old["workstation"], name])
        if not any(
            hub_seconds(old["time"]) <= at_s <= hub_seconds(new["time"]) for at_s in times_s
        ):
            yield (
                f"{old['workstation']} was not told that {name} version {old['version']} "
                f"was followed, unread, by {new['workstation']}'s ({new['kind']})"
            )
