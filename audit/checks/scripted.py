"""Every desk finished every scripted case, and each call had the outcome that its script gives."""

from collections.abc import Iterator

from cases import ROLE
from desk import DESKS
from record import Call
from trials import Trials


def check(trials: Trials) -> Iterator[str]:
    played = {(call.path, call.arguments["desk"]) for call in trials.calls(ROLE, "case")}
    for case in sorted({case for case, _ in played if any((case, d) not in played for d in DESKS)}):
        yield f"{case} was not played at every desk"
    yield from unexpected(trials.calls(ROLE))


def unexpected(calls: list[Call]) -> Iterator[str]:
    for call in calls:
        answer, expected = call.result.get("answer"), call.arguments.get("expected")
        if not call.succeeded:
            yield f"{call.id}: {call.action} {call.path} did not finish: {call.error}"
        elif answer != expected:
            yield f"{call.id}: {call.action} {call.path} gave {answer!r}, not {expected!r}"
