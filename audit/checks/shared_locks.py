"""Open, lock, append loses no line, and a shared lock keeps writers out."""

from collections.abc import Iterator

import tallies
from trials import Trials


def check(trials: Trials) -> Iterator[str]:
    appends = trials.calls(tallies.ROLE, "append")
    for call in trials.calls(tallies.ROLE):
        if not call.succeeded:
            yield f"{call.id}: {call.action} of {call.path} failed in its turn: {call.error}"
        elif call.action == "shared-read" and call.result["left"] != call.result["right"]:
            yield f"{call.id}: a writer was at work under its shared {call.path} lock"
        elif call.action == "final-tallies":
            if extra := set(call.result) - set(tallies.FILES):
                yield f"{call.machine} ends with {sorted(extra)}, though every save was locked"
            for name in {append.path for append in appends}:
                written = ["start", *(a.id for a in appends if a.path == name and a.succeeded)]
                if sorted(lines := call.result.get(name, [])) != sorted(written):
                    differing = sorted(set(lines) ^ set(written))
                    yield f"{call.machine}'s {name} has {len(lines)} lines, wrong in {differing}"
