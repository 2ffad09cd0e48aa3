"""Checks every promise that a folder of records bears on. Exits 1 if any is broken."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from checks import (
    drilled,
    exclusive_reservations,
    full_disk,
    listings,
    locks,
    never_dropped,
    one_order,
    races,
    salvaged,
    screening,
    scripted,
    shared_locks,
    sharers,
    told,
    two_losses,
    whole_reads,
    witnessed,
)
from evidence import Evidence
from trials import Trials

CHECKS = {
    "never-dropped": never_dropped.check,
    "one-order": one_order.check,
    "whole-reads": whole_reads.check,
    "exclusive-reservations": exclusive_reservations.check,
    "two-losses": two_losses.check,
    "locks": locks.check,
}
# With the role whose logs each needs.
TRIAL_CHECKS = {
    "listings": ("walker", listings.check),
    "markers": ("walker", listings.check_markers),
    "races": ("racer", races.check),
    "shared-locks": ("tally", shared_locks.check),
    "cases": ("cases", scripted.check),
    "shared-files": ("counter", sharers.check_slots),
    "own-saves": ("loner", sharers.check_loners),
    "moves": ("mover", sharers.check_moves),
    "drills": ("drills", drilled.check),
    "pictures": ("footage", screening.check_bytes),
    "plays-on": ("viewer", screening.check_plays_on),
    "full-disk": ("full", full_disk.check),
    "witness": (witnessed.WHOLE, witnessed.check),
    "salvage": (witnessed.OLDER, salvaged.check),
    "one-holder": ("holder", witnessed.check_holders),
    "never-untold": ("intruder", told.check),
}
CLERKS = ["clerk sync", "clerk look", "clerk reserve", "clerk final-view", "admin revoke"]
# What each part of a run must have reached, besides.
REQUIRED_IN_PART = {
    "work": ["owner marker", "walker walk", "racer fill", "frames in conflict", "tally append"],
    "cases": ["cases case"],
    "sharing": [
        "counter count",
        "counter history",
        "loner empty",
        "mover move",
        "mover final-walk",
    ],
    "witness": [*CLERKS, "holder hold", "intruder final-notices", "replaced unread"],
    "salvage": CLERKS,
    "drills": ["drills expect"],
    "long-drills": ["drills expect"],
    "upgrade": ["drills expect"],
    "screening": ["viewer view", "viewer waited"],
    "full": ["failed full save", "failed full hold", "full final-read-back"],
}
LONG_WAIT_S = 1
MAX_SHOWN = 10
LARGE_BYTES = 8 << 20
# A run that reached none of one of these has not tested the promises.
REQUIRED = (
    "save",
    "read",
    "held-read",
    "final-read",
    "large save",
    "version side",
    "lock",
    "final-listing",
    "late creation",
)


def violations(evidence: Evidence) -> dict[str, list[str]]:
    return {name: found for name, check in CHECKS.items() if (found := list(check(evidence)))}


def coverage(evidence: Evidence) -> Counter[str]:
    counts = Counter(c.action if c.succeeded else f"failed {c.action}" for c in evidence.calls)
    counts.update(f"version {version.kind}" for version in evidence.versions)
    saves = [save for save in evidence.saves.values() if save.succeeded]
    counts["large save"] = sum(save.arguments["size"] > LARGE_BYTES for save in saves)
    counts["render committed"] = sum(
        call.action == "sync" and call.succeeded and call.path != "" for call in evidence.calls
    )
    counts["slow refill"] = sum(
        version.number == 1 and "removed_bytes" in evidence.saves[version.content].result
        for version in evidence.versions
        if version.kind == "saved" and version.content in evidence.saves
    )
    counts["late creation"] = sum(h.versions[0].kind == "side" for h in evidence.histories)
    return counts


def trial_violations(trials: Trials) -> dict[str, list[str]]:
    return {
        name: list(check(trials))
        for name, (role, check) in TRIAL_CHECKS.items()
        if trials.calls(role)
    }


def trial_coverage(trials: Trials) -> Counter[str]:
    counts = Counter(
        f"{'' if call.succeeded else 'failed '}{role} {call.action}"
        for role in list(trials.logs)
        for call in trials.calls(role)
    )
    views = trials.calls("viewer", "view")
    counts["viewer waited"] = sum(view.result.get("wait_s", 0) > LONG_WAIT_S for view in views)
    counts["frames in conflict"] = sum(
        any(version["kind"] == "side" for version in versions) for versions in trials.races.values()
    )
    if trials.calls("intruder"):
        counts["replaced unread"] = len(list(told.owed(trials)))
    return +counts


def judge(records: Path, parts: list[str]) -> set[str]:
    """Prints the verdict, and returns the names of what failed. Those parts must be complete."""
    trials = Trials.load(records)
    counts, verdicts = trial_coverage(trials), trial_violations(trials)
    required = [name for part in parts for name in REQUIRED_IN_PART[part]]
    if "work" in parts or any(records.glob("*.jsonl")) or not verdicts:
        evidence = Evidence.load(records)
        counts.update(coverage(evidence))
        verdicts = {name: [] for name in CHECKS} | violations(evidence) | verdicts
        required += REQUIRED
    print(json.dumps(counts, sort_keys=True))
    if unreached := [f"the run has no {name}" for name in required if not counts[name]]:
        verdicts["coverage"] = unreached
    for name, found in verdicts.items():
        print(f"{name}: {f'{len(found)} VIOLATIONS' if found else 'holds'}")
        for violation in found[:MAX_SHOWN]:
            print(f"  {violation}")
    return {name for name, found in verdicts.items() if found}


if __name__ == "__main__":
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("records", type=Path)
    flags.add_argument(
        "--parts",
        nargs="+",
        choices=REQUIRED_IN_PART,
        default=[],
        help="fail if one of these is missing or tested nothing",
    )
    given = flags.parse_args()
    sys.exit(bool(judge(given.records, given.parts)))
