"""Of those who found a frame missing and made it, one wins and the rest are sides.

An empty placeholder freezes nothing, and never stays current over a frame.
"""

from collections.abc import Iterator

from content import EMPTY
from history import NEVER_CURRENT
from racer import Racer
from record import Call, Json
from trials import Trials


def check(trials: Trials) -> Iterator[str]:
    attempts = trials.calls(Racer.ROLE, "claim", "fill")
    for name in sorted({call.path for call in attempts}):
        here = [call for call in attempts if call.path == name]
        for violation in _frame(trials, here, trials.races.get(name, [])):
            yield f"{name}: {violation}"
    heads = {name: _current(versions)[-1:] for name, versions in trials.races.items()}
    for call in trials.calls(Racer.ROLE, "final-frames"):
        for name in sorted(heads | call.result):
            if [shown := call.result.get(name, call.error)] != heads.get(name):
                yield f"{call.machine} ends with {shown} at {name}; its history {heads.get(name)}"


def _current(versions: list[Json]) -> list[str | None]:
    return [v["content"] for v in versions if v["kind"] not in NEVER_CURRENT]


def _frame(trials: Trials, attempts: list[Call], versions: list[Json]) -> Iterator[str]:
    fills = [call for call in attempts if call.action == "fill"]
    current = _current(versions)
    frames = list(dict.fromkeys(found for found in current if found != EMPTY))
    sides = [version for version in versions if version["kind"] == "side"]
    landed = [v["content"] for v in versions if v["kind"] in ("saved", "side")]
    if len(frames) > 1:
        yield f"silent overwrite: {frames} were each made where the frame was missing"
    if frames and current[-1] == EMPTY:
        yield f"a placeholder is current over {frames[0]}"
    if sides and not frames:
        yield "a placeholder is current, and made a conflict"
    for side in sides:
        broke_off = any(f.machine == side["workstation"] and not f.succeeded for f in fills)
        if len(fills) < 2 or (side["content"] == EMPTY and not broke_off):
            yield f"false conflict: {side['content']} by {side['workstation']}"
    for call in attempts:
        if (
            call.error == "EBUSY"
            and not sides
            and all(trials.disks[f.machine] == f.disk for f in fills)
        ):
            yield f"{call.id} got EBUSY, with no conflict"
        if call.action == "claim" and trials.is_owed(call) and not versions:
            yield f"the placeholder {call.id} is in no history"
        if call.action == "fill" and not int(trials.is_owed(call)) <= landed.count(call.id) <= 1:
            yield f"the fill {call.id} landed {landed.count(call.id)} times"
