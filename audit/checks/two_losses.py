"""After the losses, every version can be read, and the store has all of every one."""

from collections.abc import Iterator

from evidence import Evidence
from layout import RENDER


def check(evidence: Evidence) -> Iterator[str]:
    for history in evidence.all_histories:
        for version in history.versions:
            if version.error:
                yield f"{version} cannot be read: {version.error}"
    for side in evidence.open_sides:
        if side["content"] is None:
            yield f"the side {side['file']} cannot be read"
    committed = any(c.succeeded for c in evidence.calls if (c.action, c.path) == ("sync", RENDER))
    for call in evidence.calls:
        if call.action == "await-render" and committed and not call.result.get("content"):
            yield f"{call.machine} could not read the render once its author was lost"
        if call.action == "final-read" and not call.succeeded:
            yield f"{call.machine} cannot read {call.path} with everything healed: {call.error}"
    for fault in ("unarchived", "damaged"):
        if evidence.verification[fault]:
            yield f"the store reports {evidence.verification[fault]} versions {fault}"
