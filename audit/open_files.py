"""Cases in which a file is still open when something happens to it, its writer or its folder."""

from desk import Desk


def a_draft_is_shared(a: Desk, b: Desk, outdated: str) -> None:
    """Two programs write one draft, and each closes first once. One may not have read its base."""
    for name in ("f", "g", "h"):
        writers = {"first": a.run("editor"), "second": a.run("player")}
        first, second = writers.values()
        b.editor("save", name, "b1")
        for writer in writers.values():
            writer("read", name, expect="b1")
        b.editor("save", name, "b2")
        for turn, writer in writers.items():
            if turn != outdated:
                writer("read", name, expect="b2")
        first("open", name, "truncate" if name == "f" else "create")
        # Only `f` has been emptied. In the others, an outdated write would make a mixture.
        errors = {} if name == "f" else {outdated: "ESTALE"}
        if name == "h":
            second("open", name, "create")
            second("write", name, "22", expect=errors.get("second"))
            first("write", name, "2211", expect=errors.get("first"))
        else:
            first("write", name, "1111", expect=errors.get("first"))
            second("open", name, "create")
            second("write", name, "22", expect=errors.get("second"))
        a.run("thumbnailer")("read", name, expect="b2")
        for writer in (first, second) if name == "g" else (second, first):
            writer("close", name)
        kind = "side" if name == "f" and outdated != "neither" else "saved"
        alone = {("g", "first"): "22", ("h", "first"): "22", ("g", "second"): "1111"}
        last = alone.get((name, outdated), "2211")
        # A close beside another's unfinished replacement saves the closer's bytes alone (S15).
        # The replacement that it wrote over is then a version too.
        earlier = [f"{kind} 22", f"{kind} 1111"] if name == "f" else []
        a.editor.awaits(name, ["saved b1", "saved b2", *earlier, f"{kind} {last}"])


def a_writer_is_killed(a: Desk, b: Desk, purpose: str) -> None:
    b.editor("save", "f", "b1b1b1")
    a.editor("read", "f", expect="b1b1b1")
    a.editor("open", "f", purpose)
    a.editor("write", "f", "a1")
    a.editor.kill()
    last = {"truncate": "unfinished a1", "append": "saved b1b1b1a1", "update": "saved a1b1b1"}
    a.run("editor").awaits("f", ["saved b1b1b1", last[purpose]])
    if purpose == "truncate":
        a.run("editor")("notices", expect=1)
        b.editor("read", "f", expect="b1b1b1")
    b.editor("touch", "f")


def a_closed_save_meets_a_second_writer(a: Desk, b: Desk) -> None:
    a.editor("save", "f", "a0")
    b.editor("read", "f", expect="a0")
    writers = {"a1": a.run("editor"), "a2": a.run("player")}
    for writer in writers.values():
        writer("open", "f", "update")
    for text, writer in writers.items():
        writer("write", "f", text)
        writer("close", "f")
    a.editor.awaits("f", ["saved a0", "saved a1", "saved a2"])


def another_closes_beside_a_killed_writer(a: Desk, b: Desk) -> None:
    b.editor("save", "f", "b1b1b1")
    replacer = a.run("player")
    a.editor("open", "f", "update")
    a.editor("write", "f", "a1")
    replacer("open", "f", "truncate")
    replacer("write", "f", "half")
    a.editor("close", "f")
    replacer.kill()
    a.editor.awaits("f", ["saved b1b1b1", "saved a1b1b1", "unfinished half"])
    b.editor("read", "f", expect="a1b1b1")


def a_child_keeps_an_emptied_file_open(a: Desk, b: Desk) -> None:
    b.editor("save", "f", "b1")
    a.editor("open", "f", "truncate")
    a.editor("share_with_a_child")
    a.editor("close", "f")
    a.run("player")("read", "f", expect="")


def a_refill_is_killed(a: Desk, b: Desk, name: str) -> None:
    b.editor("save", "f", "b1")
    a.editor("read", "f", expect="b1")
    a.editor("open", name, "create")
    a.editor("write", name, "half")
    a.editor.kill()
    a.run("editor").awaits("f", ["saved b1", "unfinished half"])
    b.editor("read", "f", expect="b1")


def half_a_new_file(a: Desk, b: Desk, name: str) -> None:
    """It is saved only where the name still has no content."""
    writer = a.run("blender")
    for each in (name, "alone"):
        writer("open", each, "create")
        writer("write", each, "half")
    b.run("blender")("save", name, "b1")
    writer.kill()
    a.editor.awaits("alone", ["saved half"])
    a.editor.awaits(name, ["saved b1", "side half"])
    b.editor("read", name, expect="b1")


def a_mapping_outlives_its_close(a: Desk, b: Desk) -> None:
    a.editor("save", "f", "a1")
    a.editor("store_after_close", "f", "a2")
    a.editor.awaits("f", ["saved a1", "saved a2"])
    b.editor("read", "f", expect="a2")


def a_folder_moves_under_an_open_file(a: Desk, b: Desk) -> None:
    _opens_in_a_folder(a, b)
    b.editor("rename", "d", "old")
    _refills_the_folder(b)
    a.editor("close", "d/f")
    a.editor.awaits("old/f", ["saved b1", "saved a1"])
    b.editor("read", "d/f", expect="b2")


def a_held_save_meets(a: Desk, b: Desk, change: str) -> None:
    """A reservation keeps a closed save from the hub while a colleague changes its surroundings."""
    _opens_in_a_folder(a, b)
    b.editor("reserve")
    a.editor("close", "d/f")
    a.editor("await_hold")
    with a.holding():
        b.editor("read", "d/f", expect="b1")
        if change == "a-save":
            b.editor("save", "d/f", "b2")
        elif change != "nothing":
            b.editor("rename", "d", "old")
        if change == "a-new-folder":
            _refills_the_folder(b)
        b.editor("release")
    path, history = {
        "nothing": ("d/f", ["saved b1", "saved a1"]),
        "a-save": ("d/f", ["saved b1", "saved b2", "side a1"]),
        "a-rename": ("old/f", ["saved b1", "saved a1"]),
        "a-new-folder": ("d/f", ["saved b2", "side a1"]),
    }[change]
    a.editor.awaits(path, history)


def _opens_in_a_folder(a: Desk, b: Desk) -> None:
    b.editor("make_folder", "d")
    b.editor("save", "d/f", "b1")
    a.editor("read", "d/f", expect="b1")
    a.editor("open", "d/f", "truncate")
    a.editor("write", "d/f", "a1")


def _refills_the_folder(b: Desk) -> None:
    other = b.run("thumbnailer")
    other("make_folder", "new")
    other("save", "new/f", "b2")
    other("rename", "new", "d")


def an_open_file_is(a: Desk, b: Desk, change: str) -> None:
    _opens_in_a_folder(a, b)
    if change == "deleted":
        b.editor("delete", "d/f")
    elif change == "orphaned":
        b.editor("delete_folder", "d")
    else:
        b.editor("rename", "d/f", "g")
    if change == "replaced":
        b.editor("save", "d/f", "b2")
    a.editor("close", "d/f")
    path, history = {
        "deleted": ("d/f", ["saved b1", "deleted ", "saved a1"]),
        "orphaned": ("d/f", ["saved b1", "deleted ", "saved a1"]),
        "renamed": ("d/g", ["saved b1", "saved a1"]),
        "replaced": ("d/f", ["saved b1", "saved b2", "side a1"]),
    }[change]
    a.editor.awaits(path, history)
    b.editor("read", path, expect="b2" if change == "replaced" else "a1")
    if change != "orphaned":
        b.editor("touch", path, expect=None if change == "renamed" else "EBUSY")
