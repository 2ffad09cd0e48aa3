"""After the losses, every version can be read, and the store has all of every one."""

from collections.abc import Iterator

from evidence import Evidence


def check(evidence: Evidence) -> Iterator[str]:
    for history in evidence.all_histories:
        for version in history.versions:
            if version.error:
                yield f"{version} cannot be read: {version.error}"
    for side in evidence.open_sides:
        if side["content"] is None:
            yield f"the side {side['file']} cannot be read"
    for call in evidence.calls:
        if call.action == "final-read" and not call.succeeded:
            yield f"{call.machine} cannot read {call.path} with everything healed: {call.error}"
    for fault in ("unarchived", "damaged"):
        if evidence.verification[fault]:
            yield f"the store reports {evidence.verification[fault]} versions {fault}"
