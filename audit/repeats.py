"""Finds where a history rightly holds a save's content a second time."""

from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import content
import files
import layout
from files import may_have_vacated
from history import RECALLED, History, Version
from record import Call

# Whether a save may be in the queue on a later call's disk.
IsOwn = Callable[[Call, Call], bool]


def mark_recalled(histories: list[History], saves: dict[str, Call], is_own: IsOwn) -> None:
    """When a slow save meets a newer file, a save that it took away unread becomes a side too.

    That side comes straight after the slow save's, and repeats the last content of an earlier file.
    """
    for history in histories:
        others = [other for other in histories if other is not history]
        for index, (before, side) in enumerate(pairwise(history.versions), start=1):
            if _follows_refill(before, side, saves) and any(
                _ends_with(other, side, saves, is_own) for other in others
            ):
                history.versions[index] = replace(side, kind=RECALLED)


def _follows_refill(before: Version, side: Version, saves: dict[str, Call]) -> bool:
    refill = saves.get(content.author_save(before.content or ""))
    return (
        refill is not None
        and (before.kind, side.kind, before.time_s) == ("side", "side", side.time_s)
        and refill.arguments["style"] in (*files.VACATING_STYLES, files.CREATE)
        and side.content not in (refill.id, refill.arguments["base"])
    )


def _ends_with(history: History, side: Version, saves: dict[str, Call], is_own: IsOwn) -> bool:
    """Whether that was a file at the side's name, and had the side's content last until then."""
    if layout.original(history.path) != layout.original(side.path):
        return False
    had = [v for v in history.current if v.content and v.time_s <= side.time_s]
    return any(
        (last.content, last.machine) == (side.content, side.machine)
        and not (last.number == 1 and _may_overtake(last, saves, is_own))
        for last in had[-1:]
    )


def _may_overtake(backup: Version, saves: dict[str, Call], is_own: IsOwn) -> bool:
    """Whether the log shows a backup of a save that may still have been queued beside it.

    Saves of different files do not wait for each other, so such a copy can be committed first.
    A save that could begin a file is left out: the backup might be that very file, moved away.
    """
    copied = saves.get(backup.content or "")
    if not copied or _could_begin_a_file(copied, saves, is_own):
        return False
    return backup.machine == copied.machine and any(
        is_own(copied, save)
        and save.arguments["style"] in files.BACKUP_STYLES
        and save.arguments["base"] == copied.id
        and files.backup_of(Path(copied.path), save.id) == Path(backup.path)
        for save in saves.values()
    )


def _could_begin_a_file(save: Call, saves: dict[str, Call], is_own: IsOwn) -> bool:
    """A creation does not if it promptly refills the name that an interrupted save had emptied."""
    if save.arguments["style"] != files.CREATE:
        return may_have_vacated(save)
    return not any(
        is_own(emptying, save)
        and emptying.path == save.path
        and may_have_vacated(emptying)
        and not emptying.succeeded
        and save.ended_s is not None
        and emptying.started_s < save.started_s < save.ended_s < emptying.started_s + files.REFILL_S
        for emptying in saves.values()
    )


def without_copies(
    histories: list[History], saves: dict[str, Call], is_own: IsOwn
) -> list[History]:
    """Leaves out empty lock files, and temporary files and backups, which would repeat a save.

    A file that was renamed away for good has a backup's name too, and is kept: its content was
    there first. A copy is earlier than its original only if that is a side, or was queued with it.
    """
    left_out = (*layout.TEMPORARY_SUFFIXES, layout.GUARD, layout.LOCK_FILE)
    named = [h for h in histories if not h.path.endswith(left_out)]

    def is_copy(history: History) -> bool:
        if not history.path.endswith(layout.BACKUP_SUFFIX) or len(history.contents) != 1:
            return False
        first = history.versions[0]
        overtakes = _may_overtake(first, saves, is_own)
        return any(
            version.content == first.content
            and version.is_landing
            and (
                version.time_s <= first.time_s
                or version.kind == "side"
                or (overtakes and version is not other.versions[0])
            )
            for other in named
            if other is not history
            for version in other.versions
        )

    return [history for history in named if not is_copy(history)]
