"""A read is one whole save, committed or the reader's own, and no older than any seen before."""

from collections.abc import Iterator
from itertools import pairwise

import content
import files
import layout
from evidence import READS, Evidence
from files import may_have_vacated
from history import Version
from record import Call


def check(evidence: Evidence) -> Iterator[str]:
    yield from _partial_versions(evidence)
    vacated = {save.path for save in evidence.saves.values() if may_have_vacated(save)}
    for log in evidence.logs:
        yield from _reads(evidence, log, vacated)


def _emptied_since(evidence: Evidence, path: str, seen: Version) -> bool:
    """Whether the hub has deleted a file at that name, or renamed it away, since that version."""
    return any(
        not version.precedes(seen) and (version.is_deletion or version.path != path)
        for version in evidence.versions
        if layout.original(version.path) == path
    )


def _is_cut_short(save: Call) -> bool:
    """A program that was refused a write, and closed its file, has saved what it had written."""
    opened = not save.result.get("never_opened")
    refused = save.error in ("ENOSPC", "EMFILE")
    return refused and opened and save.arguments["style"] not in files.TEMPORARY_STYLES


def _is_own_part(evidence: Evidence, read: Call, found: str) -> bool:
    """Whether that is what the reader's own save left when the disk filled, and it never won."""
    won = any(v.kind == "saved" and v.path == read.path for v in evidence.versions_with[found])
    return not won and any(
        (save.path, content.author_save(found) or save.id) == (read.path, save.id)
        and _is_cut_short(save)
        and evidence.is_own(save, read)
        for save in evidence.saves.values()
    )


def _partial_versions(evidence: Evidence) -> Iterator[str]:
    """Only an interrupted save that overwrote in place, or made a new file, may land in part."""
    interrupted = [save for save in evidence.saves.values() if not save.succeeded]
    for history in evidence.histories:
        had_content = False
        refills = [
            side
            for restored, side in pairwise(history.versions)
            if (restored.kind, side.kind) == ("restored", "side") and restored.time_s == side.time_s
        ]
        for version in history.versions:
            found = version.content or ""
            if content.is_partial(found) and version.is_landing:
                saves = [
                    save
                    for save in interrupted
                    if save.machine == version.machine
                    and layout.identity(version.path) == layout.identity(save.path)
                    and content.author_save(found) in (save.id, "")
                ]
                styles = {save.arguments["style"] for save in saves}
                slow = any(save.arguments.get("vacant_s", 0) >= files.REFILL_S for save in saves)
                # A slow refill wrote at an empty name, whatever its conflict then restored there.
                name_was_empty = not had_content or version in refills
                name_was_empty |= slow and version.kind == "side"
                in_place = styles if name_was_empty else styles & {"overwrite", files.CREATE}
                if not in_place and not any(map(_is_cut_short, saves)):
                    yield f"{version} is not a whole save"
            if version.became_current:
                had_content = bool(content.author_save(found))


def _reads(evidence: Evidence, log: list[Call], vacated: set[str]) -> Iterator[str]:
    seen: dict[str, Version] = {}
    vacated_here: set[str] = set()
    for call in log:
        if call.action == "save" and call.succeeded:
            vacated_here.discard(call.path)
        elif call.action == "save" and may_have_vacated(call):
            vacated_here.add(call.path)
        if not call.succeeded or call.action not in (*READS, "save"):
            continue
        found = call.id if call.action == "save" else call.result["content"]
        newest = seen.get(call.path)
        if found is None:
            if not newest or call.path in vacated_here:
                continue
            if call.path not in vacated or not _emptied_since(evidence, call.path, newest):
                yield f"{call.id}: {call.path} was missing, after {newest}"
            continue
        save = evidence.saves.get(content.author_save(found))
        versions = evidence.versions_with[found]
        # A slow refill's conflict restores a content, which makes it no newer than it was.
        current = (v for v in versions if v.became_current and v.kind != "restored")
        places = sorted(current, key=lambda v: v.place)
        own = save is not None and evidence.is_own(save, call)
        if save and save.path != call.path:
            yield f"{call.id}: {call.path} gave {found}, a save of {save.path}"
        elif content.is_partial(found) and _is_own_part(evidence, call, found):
            continue
        elif content.is_partial(found) and not any(v.kind != "unfinished" for v in versions):
            yield f"{call.id}: {call.path} gave {found}, which is no whole version"
        elif own and not any(version.kind == "saved" for version in versions):
            # The reader's own queued save, which then lost: it has no place in the order.
            continue
        elif not places:
            yield f"{call.id}: {call.path} gave {found}, which was never its current version"
        elif newest and all(place.precedes(newest) for place in places):
            yield f"{call.id}: {call.action} went back to {places[-1]}, after {newest}"
        else:
            seen[call.path] = next(v for v in places if not (newest and v.precedes(newest)))
