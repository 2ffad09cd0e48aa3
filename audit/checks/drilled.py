"""Every drill reached its end, and each outcome in it was the one expected."""

from collections.abc import Iterator

from checks.scripted import unexpected
from trials import Trials

ROLE = "drills"


def check(trials: Trials) -> Iterator[str]:
    for log in trials.logs[ROLE]:
        if not any(call.action == "expect" for call in log):
            yield f"{log[0].path} expected nothing"
        yield from unexpected(log)
