"""If the bucket goes back, all are told, and each lost save is beside its file, or is named."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator

from checks import witnessed
from clerk import Clerk
from record import Call, Json
from trials import Trials

RECOVERED = re.compile(r" \(recovered, [^)]*\)")


def _is_named(view: Json, call: Call, words: str) -> bool:
    notices = view.get("notices", [])
    return any(each["path"].endswith(f"/{call.path}") and words in each["text"] for each in notices)


def check(trials: Trials) -> Iterator[str]:
    yield from witnessed.after_any_disaster(trials)
    yield from _saves(trials)
    views, active = witnessed.views(trials), witnessed.survey(trials)["reservations"]
    for machine, view in views.items():
        if not any(witnessed.GONE_BACK in each["text"] for each in view.get("notices", [])):
            yield f"{machine} was not told of the loss"
    for call in witnessed.unreleased(trials):
        is_gone = call.machine in views and call.path not in active
        if is_gone and not _is_named(views[call.machine], call, "reservation"):
            yield f"the reservation of {call.path} is gone, and its holder was not told"


def _saves(trials: Trials) -> Iterator[str]:
    copy, loss = trials.calls(witnessed.OLDER)
    views, confirmations = witnessed.views(trials), witnessed.confirmed_s(trials)
    places: dict[tuple[str, str], list[str]] = defaultdict(list)
    replacing = set()
    for path, versions in witnessed.survey(trials)["clerks"].items():
        name, notes = RECOVERED.subn("", path)
        for version in versions:
            places[name, version["content"]].append("recovered" if notes else version["kind"])
        replacing |= {v["content"] for v in versions[1:] if v["kind"] == "saved" and not notes}
    has_lost_base: dict[str, bool] = {}
    for save in (call for call in trials.calls(Clerk.ROLE, "save") if call.succeeded):
        found, confirmed_s = places[save.path, save.id], confirmations.get(save.id, math.inf)
        was_lost = save.started_s > (copy.ended_s or 0) and confirmed_s < loss.started_s
        view = views.get(save.machine)
        if len(found) > 1:
            yield f"{save.id} of {save.path} is there more than once: {found}"
        elif confirmed_s < copy.started_s and found != ["saved"]:
            yield f"{save.id} of {save.path} is older than the bucket's copy, and is {found}"
        elif save.id in replacing and has_lost_base.get(save.path):
            yield f"{save.id} was built on a lost save, and replaced another at {save.path}"
        elif found == ["saved"] and was_lost:
            yield f"{save.id} was lost, and came back at {save.path} itself"
        elif not found and view and not _is_named(view, save, "has lost its save"):
            yield f"{save.id} of {save.path} is gone, and its author was not told"
        has_lost_base[save.path] = found in ([], ["recovered"])
