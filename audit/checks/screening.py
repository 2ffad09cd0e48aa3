"""Viewers get exactly the bytes that were written, and no interruption makes a read fail."""

from collections.abc import Iterator

import footage
import viewer
from record import Call
from trials import Trials

# A process counts as streaming for this long after a read, and an outage is waited out for this.
STREAMING_S, OUTAGE_S = 1.0, 30.0


def check_bytes(trials: Trials) -> Iterator[str]:
    writes = trials.calls(footage.ROLE)
    for write in writes:
        if not write.succeeded:
            yield f"{write.id}: writing {write.path} failed: {write.error}"
    written = {(write.path, write.arguments["take"]): write.arguments for write in writes}
    for call in trials.calls(viewer.ROLE, "play"):
        take = call.arguments["take"]
        paths = [path for path, of in written if of == take and path.startswith(f"{call.path}/")]
        if differing := set(paths) ^ set(call.arguments["paths"]):
            yield f"{call.id}: the listing of {call.path} differs in {sorted(differing)}"
    for call in trials.calls(viewer.ROLE, "view"):
        right = written.get((call.path, call.arguments["take"]))
        if not right or "size" not in call.result:
            continue
        if call.result["size"] != right["size"]:
            yield f"{call.id}: {call.path} has {call.result['size']} bytes, not {right['size']}"
        elif wrong := [
            n for n, got in call.result["pieces"].items() if got != right["pieces"][int(n)]
        ]:
            yield f"{call.id}: {call.path} gave wrong bytes in pieces {wrong}"


def check_plays_on(trials: Trials) -> Iterator[str]:
    for log in trials.logs[viewer.ROLE]:
        views: list[Call] = []
        for call in log:
            views = [*views, call] if call.action == "view" else []
            if views and not call.succeeded and not _is_no_stream(views):
                yield f"{call.id}: {call.path} failed in mid-stream: {call.error or 'it died'}"


def _is_no_stream(views: list[Call]) -> bool:
    """Whether the last view failed as any uncached read may when offline."""
    failed = views[-1]
    if failed.error != "EIO":
        return False
    # A machine that hears nobody counts every open as new, and a peer's block may start the frame.
    if failed.arguments["unplugged"] and len(views) > 1:
        return True
    recent = [view for view in views if (view.ended_s or 0) > (failed.ended_s or 0) - OUTAGE_S]
    first_failure = next(n for n, view in enumerate(recent) if not view.succeeded)
    return any(view.result.get("idle_s", 0) >= STREAMING_S for view in recent[: first_failure + 1])
