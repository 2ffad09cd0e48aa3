"""Each file has one order, in which no save replaces content that its author had not read."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import content
import files
import layout
from evidence import Evidence
from files import may_have_vacated
from history import History, Version
from record import Call


def check(evidence: Evidence) -> Iterator[str]:
    for history in evidence.histories:
        yield from _order(history)
        yield from _bases(evidence, history)
        yield from _false_conflicts(evidence, history)
        yield from _slow_refill(evidence, history)
        yield from _backups(evidence, history)
        yield from _deletions(evidence, history)
    yield from _once_each(evidence)
    yield from _final_views(evidence)
    yield from _final_listings(evidence)


def _order(history: History) -> Iterator[str]:
    for earlier, later in pairwise(history.versions):
        if later.number <= earlier.number or later.time_s < earlier.time_s:
            yield f"{later} is listed after {earlier}"


def _bases(evidence: Evidence, history: History) -> Iterator[str]:
    for replaced, version in pairwise(history.current):
        save = evidence.saves.get(content.author_save(version.content or ""))
        if save and version.kind == "saved" and replaced.content:
            base = save.arguments["base"] or _vacated_base(evidence, save)
            if not base and _is_placeholder(evidence, history, replaced):
                continue
            if base != replaced.content and not _read_before_deletion(evidence, save, replaced):
                yield f"silent overwrite: {version} was made from {base}, and replaced {replaced}"


def _is_placeholder(evidence: Evidence, history: History, version: Version) -> bool:
    """A creation that was cut off before its first byte leaves an empty file, which gives way."""
    return (
        version is history.versions[0]
        and (version.kind, version.content) == ("saved", content.EMPTY)
        and any(
            (save.machine, save.path) == (version.machine, history.path)
            and save.arguments["style"] == files.CREATE
            and not save.succeeded
            for save in evidence.saves.values()
        )
    )


def _false_conflicts(evidence: Evidence, history: History) -> Iterator[str]:
    """Outside reservations, a save made from the newest version is the next one.

    An edit of a deleted file is a version and an open conflict at once. Until that is resolved, its
    author's next save joins it. Anyone else has seen the conflict with the edit, and is refused.
    """
    revivals = [edit for before, edit in pairwise(history.current) if before.is_deletion]
    for newest, version in pairwise(history.versions):
        save = evidence.saves.get(version.content or "")
        if save and (newest.kind, version.kind) == ("saved", "side"):
            reservable = any(layout.within(save.path, scope) for scope in layout.SCOPES)
            joins = (
                newest in revivals
                and newest.machine == version.machine
                and not any(_resolves(evidence, log, newest, save) for log in evidence.logs)
            )
            if save.arguments["base"] == newest.content and not reservable and not joins:
                yield f"false conflict: {version} was made from {newest}"
    if history.path.startswith(("private/", f"{layout.TREES}/")):
        for version in history.versions:
            if version.kind == "side" and not _met_a_forgotten_save(evidence, history, version):
                yield f"false conflict: {version} is in a file with one writer"


def _met_a_forgotten_save(evidence: Evidence, history: History, side: Version) -> bool:
    """A disk that was put back may save on a state that its machine had replaced since the copy."""
    heads = [version for version in history.current if version.number < side.number]
    head = evidence.saves.get(heads[-1].content or "") if heads else None
    save = evidence.saves.get(side.content or "")
    if not head or not save or head.machine != save.machine or head.disk >= save.disk:
        return False
    forgotten = 0 < evidence.kept_s(head, save.disk) <= head.started_s
    return forgotten and save.arguments["base"] != head.id


def _resolves(evidence: Evidence, log: list[Call], edit: Version, save: Call) -> bool:
    """Whether this log shows the edit's conflict resolved before the save reached the hub.

    Keeping the current content adds no version, so the resolver's next commit dates the resolve.
    """
    arrived_s = min(version.time_s for version in evidence.versions_with[save.id])
    seen = resolved = False
    for call in log:
        seen |= edit.content in (call.id, call.result.get("content"))
        if seen and (call.action, call.path) == ("resolve", save.path):
            resolved |= bool(call.result.get("answer"))
        commits = evidence.versions_with.get(call.id, [])
        if resolved and (call is save or any(commit.time_s < arrived_s for commit in commits)):
            return True
    return False


def _slow_refill(evidence: Evidence, history: History) -> Iterator[str]:
    """A save that became a deletion and a new file still may not remove what it had not read."""
    for first in history.versions[:1]:
        save = evidence.saves.get(first.content or "")
        if first.kind != "saved" or not save or "removed_bytes" not in save.result:
            continue
        base = evidence.saves.get(save.arguments["base"])
        if base and save.result["removed_bytes"] not in _sizes_known(evidence, save, base):
            yield f"silent overwrite: {first} was made from {base.id}, and removed another save"


def _sizes_known(evidence: Evidence, refill: Call, base: Call) -> Iterator[int]:
    """The base's size. If that was one's own side, the file still holds one's save before it."""
    yield base.arguments["size"]
    earlier = evidence.saves.get(base.arguments["base"])
    lost = all(version.kind == "side" for version in evidence.versions_with[base.id])
    if earlier and lost and evidence.is_own(base, refill) and evidence.is_own(earlier, refill):
        yield from _sizes_known(evidence, refill, earlier)


def _backups(evidence: Evidence, history: History) -> Iterator[str]:
    """A colleague's save belongs at the name, even if a slow save has renamed its file away."""
    for landed in history.versions:
        refill = evidence.saves.get(landed.content or "")
        if (
            not refill
            or not landed.is_landing
            or refill.arguments["style"] not in files.BACKUP_STYLES
        ):
            continue
        backup = str(files.backup_of(Path(refill.path), refill.id))
        moved = [v for v in evidence.versions if v.path == backup and v.content]
        for version in moved:
            if version.is_landing and version.time_s > landed.time_s:
                yield f"{version} was saved at {refill.path}, and landed in an earlier backup"
        # Whoever saved from a content knew of it, and replaced it on purpose.
        saves = [evidence.saves[name] for name in history.contents if name in evidence.saves]
        known = {*history.contents, *(save.arguments["base"] for save in saves)}
        for kept in [version for version in moved if version.became_current][-1:]:
            source = evidence.saves.get(content.author_save(kept.content or ""))
            own = source and evidence.is_own(source, refill)
            if not own and kept.content not in known:
                yield f"{kept} is only in the backup of {refill.id}, which had not read it"


def _vacated_base(evidence: Evidence, create: Call) -> str | None:
    """Refilling a name that one's own interrupted save had emptied finishes that save."""
    for save in (call for call in _earlier_calls(evidence, create) if call.action == "save"):
        if save.succeeded:
            break
        if save.arguments["style"] in files.VACATING_STYLES:
            return str(save.arguments["base"])
    return None


def _read_before_deletion(evidence: Evidence, create: Call, replaced: Version) -> bool:
    """A conflict may bring back the very content that a creation's author had last seen there."""
    if create.arguments["base"] or replaced.kind != "restored":
        return False
    earlier = (call for call in _earlier_calls(evidence, create) if call.succeeded)
    seen = (call.id if call.action == "save" else call.result.get("content") for call in earlier)
    return next(filter(None, seen), None) == replaced.content


def _earlier_calls(evidence: Evidence, later: Call) -> list[Call]:
    """What that disk had at the same name before a call, the latest first."""
    return [call for call in reversed(evidence.calls_before(later)) if call.path == later.path]


def _once_each(evidence: Evidence) -> Iterator[str]:
    landed = Counter(v.content for v in evidence.versions if v.is_landing)
    for name, save in evidence.saves.items():
        if landed[name] > 1:
            yield f"save {name} of {save.path} landed {landed[name]} times"


def _deletions(evidence: Evidence, history: History) -> Iterator[str]:
    """Only a save that did not soon refill the name deletes a file there, or tries to."""
    for deletion in history.versions if history.path in layout.COMMON else []:
        if deletion.kind not in ("deleted", "side") or deletion.content or deletion.error:
            continue
        landed = {v.content: v.number for v in history.versions if v.is_landing}
        if _discards_late_creation(evidence, history, deletion):
            continue
        explained = False
        for save in evidence.saves.values():
            if (save.machine, save.path) != (deletion.machine, history.path):
                continue
            explained |= may_have_vacated(save) and (
                save.arguments["style"] == "unlink"
                or _left_a_copy(evidence, save)
                or _brought_back(evidence, history, deletion, save)
                or _backup_met_a_save(evidence, history, deletion, save)
            )
            if save.id in landed:
                if landed[save.id] > deletion.number:
                    break
                explained = False
        if not explained:
            yield f"{deletion} is a deletion that its author did not make"


def _left_a_copy(evidence: Evidence, slow: Call) -> bool:
    """A rename to a backup is a deletion and a copy. A lost disk may have sent only the first."""
    backup = str(files.backup_of(Path(slow.path), slow.id))
    firsts = [each.versions[0] for each in evidence.all_histories if each.path == backup]
    is_lost = slow.disk < evidence.last_disk(slow.machine)
    return slow.arguments["style"] in files.BACKUP_STYLES and (
        any(first.content and first.machine == slow.machine for first in firsts)
        or (is_lost and not firsts)
    )


def _brought_back(evidence: Evidence, history: History, deletion: Version, slow: Call) -> bool:
    """A slow save's backup may be deleted, and then return to the name with a colleague's save.

    A recorder deletes a backup only after a save that succeeded. Its size tells which file it was.
    """
    index = history.versions.index(deletion)
    earlier = (evidence.saves.get(v.content or "") for v in history.versions[:index])
    sizes = {save.arguments["size"] for save in earlier if save}
    later = [v for v in history.versions[index + 1 :] if v.is_landing]
    return (
        deletion.kind == "deleted"
        and slow.succeeded
        and slow.result.get("removed_bytes") in sizes
        and any(version.content and version.machine != deletion.machine for version in later[:1])
    )


def _backup_met_a_save(evidence: Evidence, history: History, side: Version, slow: Call) -> bool:
    """A colleague's save of a file that went to the trash as a backup is edit against delete.

    That save begins a file. If it was outdated, the trashed content does, and it is the next side.
    """
    first, backup = history.versions[0], str(files.backup_of(Path(slow.path), slow.id))
    saves = history.versions[2:3] if first.kind == "restored" else [first]
    return (
        (side.kind, history.versions[1:2]) == ("side", [side])
        and any(
            save.is_landing and save.content and save.machine != side.machine
            for save in saves
            if first.time_s == save.time_s == side.time_s
        )
        and any(
            (v.path, v.kind, v.machine) == (backup, "deleted", side.machine)
            and v.time_s <= side.time_s
            for v in evidence.versions
        )
    )


def _discards_late_creation(evidence: Evidence, history: History, deletion: Version) -> bool:
    """Keeping the current content of a file that is only sides puts it in the trash.

    The survey does that too, to each conflict that it has found open.
    """
    first = history.versions[0]
    if (first.kind, deletion.kind) != ("side", "deleted") or deletion is not history.current[0]:
        return False
    return any(side["content"] == first.content for side in evidence.open_sides) or any(
        (call.machine, call.action, call.path) == (deletion.machine, "resolve", history.path)
        and "current" in call.arguments["flags"]
        and (call.result.get("answer") or not call.succeeded)
        for call in evidence.calls
    )


def _final_views(evidence: Evidence) -> Iterator[str]:
    heads = {h.path: h.current[-1].content for h in evidence.histories if h.live and h.current}
    for call in evidence.calls:
        if call.action == "final-read" and call.succeeded:
            shown, head = call.result["content"], heads.get(call.path)
            if shown != head:
                yield f"{call.machine} ends with {shown} at {call.path}; its history with {head}"
        if call.action == "open-conflicted" and call.error != "EBUSY":
            yield f"{call.id}: opening conflicted {call.path} to write gave {call.error}"


def _final_listings(evidence: Evidence) -> Iterator[str]:
    live = {h.path for h in evidence.histories if h.live and layout.within(h.path, layout.TREES)}
    listings = [call for call in evidence.calls if call.action == "final-listing"]
    for call in listings:
        shown = set(call.result.get("paths", []))
        if differing := (live - shown) | (shown ^ set(listings[0].result.get("paths", []))):
            yield f"{call.machine} ends with other folders than the rest: {sorted(differing)}"
