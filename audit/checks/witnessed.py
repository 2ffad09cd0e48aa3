"""What was confirmed or shown outlives every replica, and a store's restart doubles no lock.

These parts run on one machine, so their times can be compared.
"""

from collections.abc import Iterator
from itertools import combinations

from clerk import Clerk
from content import author_save
from history import NEVER_CURRENT
from holder import Holder
from record import Call, Json
from trials import Trials

ADMIN = "admin"
# The disaster is logged under one of these roles, by what became of the bucket.
WHOLE, OLDER = "whole-bucket", "older-bucket"
GONE_BACK = "gone back in time"


def survey(trials: Trials) -> Json:
    return trials.calls(ADMIN, "survey")[0].result


def confirmed_s(trials: Trials) -> dict[str, float]:
    """For each save, when a `sync` first vouched for it, or a colleague first read it."""
    proofs: list[tuple[float, str]] = []
    for log in trials.logs[Clerk.ROLE]:
        unsynced: list[str] = []
        for call in (each for each in log if each.succeeded):
            if call.action == "save":
                unsynced.append(call.id)
            elif call.action == "look":
                proofs.append((call.ended_s or 0, call.result["content"]))
            elif call.action == "sync":
                proofs += [(call.ended_s or 0, save) for save in unsynced]
                unsynced.clear()
    return {save: at_s for at_s, save in sorted(proofs, reverse=True)}


def views(trials: Trials) -> dict[str, Json]:
    """What each workstation that survived shows at the end."""
    return {call.machine: call.result for call in trials.calls(Clerk.ROLE, "final-view")}


def unreleased(trials: Trials) -> list[Call]:
    released = {call.path for call in trials.calls(Clerk.ROLE, "release")}
    grants = trials.calls(Clerk.ROLE, "reserve")
    return [call for call in grants if call.succeeded and call.path not in released]


def after_any_disaster(trials: Trials) -> Iterator[str]:
    found = survey(trials)
    heads = {}
    for path, versions in found["clerks"].items():
        for version in versions:
            if version.get("error"):
                yield f"{path} version {version['version']} cannot be read: {version['error']}"
            if version["kind"] not in NEVER_CURRENT:
                heads[path] = version["content"]
    for call in trials.calls(Clerk.ROLE, "final-view"):
        if differing := call.result.get("files", {}).items() ^ heads.items():
            yield f"{call.machine} ends unlike the hub: {call.error or sorted(map(str, differing))}"
    for call in trials.calls(ADMIN, "revoke"):
        if call.succeeded and call.path in found["machines"]:
            yield f"{call.path} was revoked, and is a member again"


def check(trials: Trials) -> Iterator[str]:
    yield from after_any_disaster(trials)
    yield from _saves(trials)
    yield from _looks(trials)
    found = survey(trials)
    for call in unreleased(trials):
        if (until := found["reservations"].get(call.path)) != call.result["until"]:
            yield f"{call.path} was reserved until {call.result['until']}, and now until {until}"
    for call in trials.calls(Clerk.ROLE, "release"):
        if call.succeeded and call.path in found["reservations"]:
            yield f"{call.path} was released, and is reserved again"
    revoked = {call.path for call in trials.calls(ADMIN, "revoke")}
    for call in trials.calls(ADMIN, "join"):
        if call.succeeded and call.path not in {*revoked, *found["machines"]}:
            yield f"{call.path} had joined, and is no member"
    for machine, view in views(trials).items():
        if any(GONE_BACK in notice["text"] for notice in view.get("notices", [])):
            yield f"{machine} says that history was lost"


def _saves(trials: Trials) -> Iterator[str]:
    histories, confirmed, survivors = survey(trials)["clerks"], confirmed_s(trials), views(trials)
    saves = trials.calls(Clerk.ROLE, "save")
    for path in sorted({*histories, *(save.path for save in saves)}):
        made = [save for save in saves if save.path == path]
        owed = [s.id for s in made if s.id in confirmed or (s.succeeded and s.machine in survivors)]
        versions = histories.get(path, [])
        kept = [v["content"] for v in versions if v["kind"] == "saved" and v["content"] in owed]
        if not made:
            yield f"nobody saved {path}"
        elif lost := [save for save in owed if save not in kept]:
            yield f"{path} has lost {lost}"
        elif kept != owed:
            yield f"{path} was saved as {owed}, and has {kept}"


def _looks(trials: Trials) -> Iterator[str]:
    turns = {save.id: turn for turn, save in enumerate(trials.calls(Clerk.ROLE, "save"))}
    newest: dict[tuple[str, str], int] = {}
    for call in trials.calls(Clerk.ROLE, "look"):
        if (turn := turns.get(author_save(call.result.get("content", "")))) is not None:
            if turn < newest.get((call.machine, call.path), 0):
                yield f"{call.id}: {call.path} went back to {call.result['content']}"
            newest[call.machine, call.path] = turn


def check_holders(trials: Trials) -> Iterator[str]:
    held = [call for call in trials.calls(Holder.ROLE) if "until_s" in call.result]
    for one, other in combinations(held, 2):
        if one.path == other.path and one.machine != other.machine:
            from_s = max(one.result["from_s"], other.result["from_s"])
            both_s = min(one.result["until_s"], other.result["until_s"]) - from_s
            if both_s > 0:
                yield f"{one.id} and {other.id} held {one.path} for {both_s:.3f} s at {from_s:.3f}"
