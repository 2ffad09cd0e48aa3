"""A save that returned is a version or a side, unless its disk was wiped before it had synced."""

from collections.abc import Iterator

from evidence import Evidence
from layout import within
from record import Call


def owed(evidence: Evidence, log: list[Call]) -> list[Call]:
    """The saves that returned, and that a later sync or the disk itself has made safe."""
    safe_scopes = set() if evidence.was_wiped(log) else {""}
    saves = []
    for call in reversed(log):
        if call.succeeded and call.action == "sync":
            safe_scopes.add(call.path)
        if call.succeeded and call.action == "save":
            saves += [call] if any(within(call.path, scope) for scope in safe_scopes) else []
    return saves


def check(evidence: Evidence) -> Iterator[str]:
    for log in evidence.logs:
        for save in owed(evidence, log):
            kinds = {version.kind for version in evidence.versions_with[save.id]}
            if not kinds & {"saved", "side"}:
                where = f"only {sorted(kinds)}" if kinds else "in no history"
                yield f"save {save.id} ({save.arguments['style']}) of {save.path} is {where}"
