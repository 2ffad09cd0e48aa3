"""Workstations that are online, and save only under one lock, never conflict or are refused."""

from collections.abc import Iterator

import layout
from evidence import Evidence


def check(evidence: Evidence) -> Iterator[str]:
    paths = layout.TURNS.values()
    for version in evidence.versions:
        if layout.original(version.path) in paths and version.kind == "side":
            yield f"{version} was read and saved under a lock, and is a conflict"
    for call in evidence.calls:
        if call.path in paths and not call.succeeded:
            yield f"{call.id}: {call.action} of {call.path} failed in its turn: {call.error}"
