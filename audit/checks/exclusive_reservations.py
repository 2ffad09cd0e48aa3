"""Reservations never overlap, nobody else commits in one, and a late save is a conflict.

Grants and versions both carry the hub's time, so they can be compared with each other.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import combinations, pairwise

from evidence import Evidence, hub_seconds
from history import Version
from layout import within
from record import Call

# How far the hub's time may be behind and then catch up. A wrong clock is off by far more.
MAX_CATCH_UP_S = 60
# A save counts as made under a reservation if it was written this long before the end.
END_MARGIN_S = 1.0
# Refusals after which the command can have no later effect.
REFUSALS = ("is reserved by", "has not reserved it")


@dataclass
class Hold:
    number: int
    machine: str
    scope: str
    since_s: float
    until_s: float = 0.0
    # The hub's time at the last grant, and the time before which nothing can have ended it.
    granted_s: float = 0.0
    certain_until_s: float = 0.0
    # On the holder's monotonic clock.
    local_end_s: float = 0.0
    # It may have ended this much later.
    grant_took_s: float = 0.0
    maybe_extended: bool = False
    # The latest end of an extension that ran out before its own command returned.
    lapsed_extension_s: float = 0.0
    saves: list[Call] = field(default_factory=list)
    resolved_paths: set[str] = field(default_factory=set)

    def could_be_extended_by(self, call: Call) -> bool:
        is_in_time = call.started_s < self.local_end_s + self.grant_took_s + END_MARGIN_S
        return bool(self.local_end_s) and call.path == self.scope and is_in_time

    def __str__(self) -> str:
        return f"reservation {self.number} of {self.scope} by {self.machine}"


def _granted_s(grant: Call) -> float:
    return hub_seconds(grant.result["answer"]["until"]) - float(grant.arguments["term_s"])


def holds(evidence: Evidence, log: list[Call]) -> list[Hold]:
    found: dict[int, Hold] = {}
    latest: Hold | None = None
    # A release that got no answer may still happen, and replacing a machine ends what it holds.
    may_end_unseen, lost_s = False, evidence.lost_s(log[0])
    for call in log:
        unanswered = not call.succeeded and not any(r in (call.error or "") for r in REFUSALS)
        if call.action == "reserve" and call.succeeded:
            answer = call.result["answer"]
            fresh = Hold(answer["number"], call.machine, call.path, hub_seconds(answer["since"]))
            took_s = (call.ended_s or 0) - call.started_s
            is_slow = took_s > call.arguments["term_s"] - END_MARGIN_S
            if latest and is_slow and latest.could_be_extended_by(call):
                longest_s = latest.until_s + call.arguments["term_s"]
                latest.lapsed_extension_s = min(longest_s, fresh.since_s)
            latest = found.setdefault(fresh.number, fresh)
            latest.until_s, latest.granted_s = hub_seconds(answer["until"]), _granted_s(call)
            outlived = (call.ended_s or 0) + call.arguments["term_s"] + END_MARGIN_S < lost_s
            is_certain = outlived and not may_end_unseen
            latest.certain_until_s = latest.until_s if is_certain else latest.granted_s
            latest.local_end_s = call.started_s + call.arguments["term_s"]
            latest.grant_took_s = took_s
        elif call.action == "reserve" and latest:
            latest.maybe_extended |= unanswered
        elif call.action == "release" and latest:
            may_end_unseen |= unanswered
            for hold in found.values():
                hold.certain_until_s = min(hold.certain_until_s, latest.granted_s)
                hold.local_end_s = 0.0
        elif call.action == "resolve" and latest and (call.succeeded or unanswered):
            latest.resolved_paths.add(call.path)
        elif call.action == "save" and call.succeeded and latest:
            in_time = call.result["written_s"] < latest.local_end_s - END_MARGIN_S
            if in_time and within(call.path, latest.scope):
                latest.saves.append(call)
    return list(found.values())


def check(evidence: Evidence) -> Iterator[str]:
    every = [hold for log in evidence.logs for hold in holds(evidence, log)]
    for one, other in combinations(every, 2):
        if (one.number, one.machine) == (other.number, other.machine):
            # A disk that was put back went on with its reservation.
            one.until_s = other.until_s = max(one.until_s, other.until_s)
            one.resolved_paths = other.resolved_paths = one.resolved_paths | other.resolved_paths
        nested = within(one.scope, other.scope) or within(other.scope, one.scope)
        start_s = max(one.since_s, other.since_s)
        end_s = min(one.certain_until_s, other.certain_until_s)
        if one.machine != other.machine and nested and start_s < end_s:
            yield f"{one} overlaps {other} for {end_s - start_s:.3f} s"
    restorers = _restorers(evidence)
    for hold in every:
        yield from _commits(evidence, hold, restorers)
    for log in evidence.logs:
        yield from _clock_jumps(log)


def _restorers(evidence: Evidence) -> dict[Version, str]:
    """A restored version names its content's author. The side that comes with it caused it."""
    return {
        restored: side.machine
        for history in evidence.histories
        for restored, side in pairwise(history.versions)
        if (restored.kind, side.kind, restored.time_s) == ("restored", "side", side.time_s)
    }


def _commits(evidence: Evidence, hold: Hold, restorers: dict[Version, str]) -> Iterator[str]:
    for version in evidence.versions:
        during = hold.since_s < version.time_s < hold.certain_until_s
        # A chosen version names the side's author, not whoever resolved the conflict.
        # A crash in mid-save can leave the whole history under its backup's name.
        resolved = version.path.startswith(tuple(hold.resolved_paths))
        chosen_by_holder = version.kind == "chosen" and resolved
        foreign = restorers.get(version, version.machine) != hold.machine and not chosen_by_holder
        if during and foreign and version.became_current and within(version.path, hold.scope):
            yield f"{version} was committed during {hold}"
    for save in [] if hold.maybe_extended else hold.saves:
        for version in evidence.versions_with[save.id]:
            is_late = version.time_s > max(hold.until_s, hold.lapsed_extension_s)
            if version.kind == "saved" and is_late:
                yield f"{version} was made under {hold}, came after its end, and is no conflict"


def _clock_jumps(log: list[Call]) -> Iterator[str]:
    grants = [call for call in log if call.action == "reserve" and call.succeeded]
    for earlier, later in pairwise(grants):
        hub_s = _granted_s(later) - _granted_s(earlier)
        local_s = (later.ended_s or 0) - earlier.started_s
        if not 0 <= hub_s <= local_s + MAX_CATCH_UP_S:
            yield f"{later.id}: the hub's time moved {hub_s:.0f} s in {local_s:.0f} s"
