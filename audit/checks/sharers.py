"""A shared file loses no edit, a lone writer reads its own, and moved folders stay in sight."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from content import EMPTY, is_partial
from files import REFILL_S
from loner import MISSING, Loner
from mover import FOLDERS, WALKS, Mover
from record import Call
from slots import Counter
from trials import Trials

CURRENT = ("saved", "chosen", "restored")
# What a call gives when its mount has died, is being replaced, or is offline and lacks the folder.
OUTAGES = ("ENOTCONN", "ECONNABORTED", "ENOENT", "EIO")


def _overlap(one: Call, other: Call) -> bool:
    ends = [math.inf if call.ended_s is None else call.ended_s for call in (one, other)]
    return max(one.started_s, other.started_s) < min(ends)


def _may_be_overwritten(call: Call, counts: list[Call]) -> bool:
    """A program of its own workstation wrote the whole file meanwhile, as it could on any disk."""
    beside = (c for c in counts if (c.machine, c.path) == (call.machine, call.path))
    return any(c is not call and c.arguments["whole"] and _overlap(c, call) for c in beside)


def check_slots(trials: Trials) -> Iterator[str]:
    counts = trials.calls(Counter.ROLE, "count")
    owners = {call.arguments["slot"]: call.machine for call in counts}
    for history in trials.calls(Counter.ROLE, "history"):
        if not history.succeeded:
            yield f"the history of {history.path} gave {history.error}"
            continue
        versions = history.result["versions"]
        for old, new in pairwise(each for each in versions if each["kind"] in CURRENT):
            for slot, machine in owners.items():
                was, now = old["slots"][slot], new["slots"][slot]
                if new["kind"] == "saved" and machine != new["workstation"] and int(now) < int(was):
                    yield f"{history.path} {new['version']} took {machine} from {was} back to {now}"
        kept = {
            held
            for each in versions
            if each["kind"] != "unfinished"
            for held in enumerate(each["slots"])
        }
        for call in (each for each in counts if each.path == history.path and each.succeeded):
            held = call.arguments["slot"], str(call.arguments["count"])
            if held not in kept and not _may_be_overwritten(call, counts):
                yield f"{call.id}: slot {held[0]} of {call.path} has {held[1]} in no version"


def check_loners(trials: Trials) -> Iterator[str]:
    """A local disk is the model. A call that failed may have happened, and half of a new file.

    A save that is cut short just after its name was emptied may leave what the name had before.
    """
    for log in trials.logs[Loner.ROLE]:
        possible: dict[str, set[str]] = defaultdict(lambda: {MISSING})
        halves: set[str] = set()
        removed: dict[str, tuple[float, set[str]]] = {}
        for call in log:
            if call.error and (call.error not in OUTAGES or call.action == "final-read"):
                yield f"{call.id}: {call.action} of its own {call.path} gave {call.error}"
            if found := call.result.get("found"):
                if found not in possible[call.path] and not (
                    call.path in halves and is_partial(found)
                ):
                    yield f"{call.id}: {call.path} was {found}, not {sorted(possible[call.path])}"
                possible[call.path] = {found}
                halves.discard(call.path)
            for name, left in call.arguments.get("leaves", {}).items():
                removed_s, old = removed.pop(name, (0, set()))
                if left == MISSING:
                    removed[name] = call.ended_s or 0, set(possible[name])
                elif not call.succeeded and call.started_s < removed_s + REFILL_S:
                    possible[name] |= old
                if call.succeeded:
                    possible[name].clear()
                elif call.action == "save" and possible[name] & {MISSING, EMPTY}:
                    halves.add(name)
                possible[name].add(left)


def check_moves(trials: Trials) -> Iterator[str]:
    for call in trials.calls(Mover.ROLE, "walk", "final-walk"):
        walks = call.result.get("walks", [])
        if len(walks) == WALKS and all(walk == walks[0] for walk in walks):
            if sorted(path.rpartition("/")[2] for path in walks[0]) != FOLDERS:
                yield f"{call.id}: the folders were {walks[0]}"
        elif call.action == "final-walk" and (call.error or len(walks) > 1):
            yield f"{call.id}: with everything healed, a walk gave {call.error or walks}"
    ends = {str(call.result.get("walks")) for call in trials.calls(Mover.ROLE, "final-walk")}
    if len(ends) > 1:
        yield f"workstations end with different trees: {sorted(ends)}"
