"""Checks the five promises, and locks, against a folder of records. Exits 1 if any is broken."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from checks import exclusive_reservations, locks, never_dropped, one_order, two_losses, whole_reads
from evidence import Evidence

CHECKS = {
    "never-dropped": never_dropped.check,
    "one-order": one_order.check,
    "whole-reads": whole_reads.check,
    "exclusive-reservations": exclusive_reservations.check,
    "two-losses": two_losses.check,
    "locks": locks.check,
}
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


def judge(records: Path) -> set[str]:
    """Prints the verdict, and returns the names of what failed."""
    evidence = Evidence.load(records)
    counts, broken = coverage(evidence), violations(evidence)
    print(json.dumps(counts, sort_keys=True))
    if unreached := [f"the run has no {name}" for name in REQUIRED if not counts[name]]:
        broken["coverage"] = unreached
    for name in CHECKS | broken:
        found = broken.get(name, [])
        print(f"{name}: {f'{len(found)} VIOLATIONS' if found else 'holds'}")
        for violation in found[:MAX_SHOWN]:
            print(f"  {violation}")
    return set(broken)


if __name__ == "__main__":
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("records", type=Path)
    sys.exit(bool(judge(flags.parse_args().records)))
