"""Cases in which a program's calls could pass for loading a file, or hide that it loaded one."""

from collections.abc import Callable

from desk import Desk


def _anothers_lock(a: Desk) -> None:
    other = a.run("player")
    other("open", "f", "update")
    other("lock", "f", "flock", "exclusive")
    other("close", "f")


NO_LOADS: dict[str, Callable[[Desk], None]] = {
    "flock": lambda a: a.editor("lock", "f", "flock", "exclusive"),
    "fcntl": lambda a: a.editor("lock", "f", "fcntl", "exclusive"),
    "anothers-lock": _anothers_lock,
    "a-peek": lambda a: a.editor("read_open", "f", 2, expect="b2"),
    "advice": lambda a: a.editor("advise"),
    "a-mapping": lambda a: a.editor("fill_mapped", "f", "a1"),
}


def _fill(desk: Desk, word: str, purpose: str = "") -> None:
    if purpose:
        desk.editor("open", "f", purpose)
    desk.editor("fill", "f", word)
    desk.editor("close", "f")


def _stays_in_conflict(b: Desk, verb: str) -> None:
    b.editor(verb, "f", expect="b2")
    b.editor("touch", "f", expect="EBUSY")


def the_save_comes_after(a: Desk, b: Desk, no_load: str) -> None:
    _fill(b, "b1", "create")
    a.editor("load", "f", expect="b1")
    _fill(b, "b2", "truncate")
    a.editor("open", "f", "update")
    NO_LOADS[no_load](a)
    if no_load == "a-mapping":
        _fill(a, "a1")
    else:
        a.editor("fill", "f", "a1", expect="ESTALE")
        a.editor("close", "f")
        _fill(a, "a1", "truncate")
    _stays_in_conflict(b, "load")


def the_file_was_loaded(a: Desk, b: Desk, how: str) -> None:
    """The editor has a base, though a player that read later has a newer one."""
    player = a.run("player")
    b.editor("save", "f", "b1")
    a.editor("open", "f", "update")
    if how == "once-replaced":
        player("read", "f", expect="b1")
        player("save", "f", "tagged", "rename-over")
    a.editor("read" if how == "beside-a-writer" else "read_open", "f", expect="b1")
    a.editor("close", "f")
    b.editor("load", "f", expect="ta" if how == "once-replaced" else "b1")
    b.editor("save", "f", "b2")
    player("read", "f", expect="b2")
    a.editor("save", "f", "a1")
    _stays_in_conflict(b, "read")
