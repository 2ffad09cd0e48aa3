"""A save that returned is a version or a side, unless its disk was wiped before it had synced."""

from collections.abc import Iterator

from evidence import Evidence
from record import Call


def owed(evidence: Evidence, log: list[Call]) -> list[Call]:
    if evidence.was_wiped(log):
        syncs = [at for at, call in enumerate(log) if call.action == "sync" and call.succeeded]
        log = log[: max(syncs, default=0)]
    return [call for call in log if call.action == "save" and call.succeeded]


def check(evidence: Evidence) -> Iterator[str]:
    for log in evidence.logs:
        for save in owed(evidence, log):
            kinds = {version.kind for version in evidence.versions_with[save.id]}
            if not kinds & {"saved", "side"}:
                where = f"only {sorted(kinds)}" if kinds else "in no history"
                yield f"save {save.id} ({save.arguments['style']}) of {save.path} is {where}"
