"""A save that returned is a version or a side, unless its disk was wiped before it had synced."""

import math
from collections.abc import Iterator
from pathlib import PurePosixPath

from evidence import Evidence
from layout import TREES, within
from record import Call


def owed(evidence: Evidence, log: list[Call]) -> list[Call]:
    """The saves whose close or fsync returned, and that a later sync or the disk made safe."""
    kept_s = evidence.kept_s(log[0], evidence.last_disk(log[0].machine))
    safe_scopes = set()
    saves = []
    for call in reversed(log):
        if call.succeeded and call.action == "sync":
            safe_scopes.add(call.path)
        if call.action == "save" and (call.succeeded or call.result.get("synced")):
            on_disk = kept_s == math.inf or (call.ended_s is not None and call.ended_s < kept_s)
            if on_disk or any(within(call.path, scope) for scope in safe_scopes):
                saves.append(call)
    return saves


def check(evidence: Evidence) -> Iterator[str]:
    yield from _deleted_unseen(evidence)
    for log in evidence.logs:
        for save in owed(evidence, log):
            kinds = {version.kind for version in evidence.versions_with[save.id]}
            if not kinds & {"saved", "side"}:
                where = f"only {sorted(kinds)}" if kinds else "in no history"
                yield f"save {save.id} ({save.arguments['style']}) of {save.path} is {where}"


def _deleted_unseen(evidence: Evidence) -> Iterator[str]:
    """A file that was added to a folder outlives a deletion by someone who had not seen it."""
    deletions = [call for call in evidence.calls if call.action == "delete-folder"]
    names = {name for call in deletions for name in call.arguments["names"]}
    for history in evidence.histories:
        gone = within(history.path, TREES) and not history.live
        if gone and PurePosixPath(history.path).name not in names:
            yield f"{history.path} is in the trash, and nobody deleted it"
