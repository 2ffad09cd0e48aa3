"""Cases for a few desks, with the outcome that each call must have. No outcome means plain success.

Each desk has heard of all that the others did before its next call.
"""

from collections.abc import Callable
from functools import partial

import open_files
import stale_saves
from desk import Desk
from files import STYLES
from tallies import LOCKS

PROGRAMS = ["editor", "player", "blender", "ffmpeg", "cp", "mv", "bash", "thumbnailer"]
FRAMES = ["shot.1001.exr", "shot.1002.exr", "shot.1003.dpx"]
MANY_FILES = 300
OUTDATED = ["saved b1", "saved b2", "side a1"]


def _falls_behind(a: Desk, b: Desk, name: str = "f") -> None:
    b.editor("save", name, "b1")
    a.editor("read", name, expect="b1")
    b.editor("save", name, "b2")


def another_program_reads_first(a: Desk, b: Desk, style: str) -> None:
    _falls_behind(a, b)
    a.run("player")("read", "f", expect="b2")
    if style == "overwrite":
        a.editor("save", "f", "a1", style, expect="ESTALE")
        style = "truncate"
    a.editor("save", "f", "a1", style)
    b.editor("history", "f", expect=OUTDATED)


def a_previewer_reads_first(a: Desk, b: Desk) -> None:
    _falls_behind(a, b)
    a.run("thumbnailer")("read", "f", expect="b2")
    a.run("cp")("save", "f", "a1")
    b.editor("history", "f", expect=OUTDATED)


def a_shell_writes_again(a: Desk, b: Desk) -> None:
    shell = a.run("bash")
    for name in ("f", "g"):
        shell("save", name, "a1")
    for name in ("f", "g"):
        b.editor("read", name, expect="a1")
        b.editor("save", name, "b1")
    a.run("player")("read", "f", expect="b1")
    for name, kind in (("f", "saved"), ("g", "side")):
        shell("save", name, "a2")
        a.editor("history", name, expect=["saved a1", "saved b1", f"{kind} a2"])


def many_files_are_read_first(a: Desk, b: Desk) -> None:
    _falls_behind(a, b)
    b.editor("save_many", "many", MANY_FILES)
    a.run("player")("read_many", "many", expect=MANY_FILES)
    a.editor("save", "f", "a1")
    b.editor("history", "f", expect=OUTDATED)


def neighbours_are_read_first(a: Desk, b: Desk) -> None:
    """Fetching a file ahead is no read of it."""
    b.editor("save_many", "d", 40)
    a.editor("read", "d/20.txt", expect="20")
    a.editor("look", "d/21a.txt", expect="ENOENT")
    b.editor("save", "d/21a.txt", "b1")
    b.editor("save", "d/20.txt", "b2")
    a.editor("read_neighbours", "d/20.txt", "21a.txt")
    for name, before in (("d/20.txt", ["saved 20", "saved b2"]), ("d/21a.txt", ["saved b1"])):
        a.editor("save", name, "a1")
        a.editor("history", name, expect=[*before, "side a1"])


def the_content_comes_back_first(a: Desk, b: Desk) -> None:
    _falls_behind(a, b)
    b.editor("save", "f", "b1")
    a.editor("save", "f", "a1")
    b.editor("history", "f", expect=["saved b1", "saved b2", "saved b1", "side a1"])


def the_folder_is_renamed_first(a: Desk, b: Desk) -> None:
    b.editor("make_folder", "d")
    _falls_behind(a, b, "d/f")
    a.editor("rename", "d", "e")
    a.editor("save", "e/f", "a1")
    b.editor("history", "e/f", expect=OUTDATED)


def a_conflict_freezes_its_file(a: Desk, b: Desk) -> None:
    _falls_behind(a, b)
    a.editor("save", "f", "a1")
    b.editor("save", "g", "b3")
    for desk in (b, a):
        desk.editor("save", "f", "more", expect="EBUSY")
        desk.editor("open", "f", "append", expect="EBUSY")
        desk.editor("delete", "f", expect="EBUSY")
        desk.editor("rename", "f", "h", expect="EBUSY")
        desk.editor("rename", "g", "f", expect="EBUSY")
        desk.editor("read", "f", expect="b2")


def a_third_desk_creates_the_name_first(a: Desk, b: Desk) -> None:
    """A slow save has moved away a version that it never read, and then deletes that backup."""
    c = Desk(a.stage, "c")
    _falls_behind(a, b)
    a.editor("rename", "f", "f.old~")
    a.editor("linger")
    a.editor("open", "f", "create")
    c.editor("save", "f", "c1")
    a.editor("write", "f", "a1")
    a.editor("close", "f")
    a.editor("delete", "f.old~")
    b.editor("history", "f", expect=["saved c1", "side a1", "side b2"])


def a_late_save_follows_a_slow_one(a: Desk, b: Desk, name: str) -> None:
    """The version that the slow save moved away unread is no side: a later one was built on it."""
    c = Desk(a.stage, "c")
    _falls_behind(a, b)
    c.editor("read", "f", expect="b2")
    c.editor("open", "f", "create")
    c.editor("write", "f", "c1")
    a.editor("rename", "f", "f.old~")
    a.editor("linger")
    c.editor("close", "f")
    a.editor("open", "f", "create")
    a.editor("write", "f", "a1", expect="ESTALE")
    a.editor("close", "f")
    a.editor("open", "f", "truncate")
    if name == "wanted":
        b.run("player")("save", "f", "b3", expect="EBUSY")
    a.editor("write", "f", "a1")
    a.editor("close", "f")
    a.editor("delete", "f.old~")
    b.editor("history", "f", expect=["saved b1", "saved b2", "deleted ", "saved c1", "side a1"])


def a_deleted_backup_meets_a_save(a: Desk, b: Desk, base: str) -> None:
    """The refill, and not the deletion before it, stands for the slow save's author."""
    a.editor("save", "f", "a1")
    b.editor("read", "f", expect="a1")
    if base == "outdated":
        a.editor("save", "f", "unread")
    a.editor("rename", "f", "f.old~")
    a.editor("linger")
    a.editor("open", "f", "create")
    a.editor("write", "f", "a2")
    a.editor("delete", "f.old~")
    b.editor("save", "f", "b1")
    a.editor("close", "f")
    a.editor("resolve", "f", "mine")
    b.editor("read", "f", expect="a2")


def a_conflict_opens_in_mid_save(a: Desk, b: Desk) -> None:
    """A save that has emptied the name may fill it, however late."""
    c = Desk(a.stage, "c")
    a.editor("save", "f", "a1")
    for desk in (b, c):
        desk.editor("read", "f", expect="a1")
        desk.editor("open", "f", "update")
    a.editor("delete", "f")
    a.editor("linger")
    for desk in (b, c):
        desk.editor("write", "f", f"{desk.name}1")
        desk.editor("close", "f")
    a.editor("save", "f", "a2")
    a.editor("resolve", "f", "mine")
    b.editor("read", "f", expect="a2")


def the_program_renames_first(a: Desk, b: Desk) -> None:
    _falls_behind(a, b)
    a.editor("rename", "f", "g")
    a.editor("save", "g", "a1")
    b.editor("history", "g", expect=OUTDATED)


def the_name_looks_temporary(a: Desk, b: Desk, name: str) -> None:
    _falls_behind(a, b, name)
    a.editor("save", name, "a1")
    b.editor("history", name, expect=OUTDATED)


def a_temporary_name_is_deleted_by_another(a: Desk, b: Desk, name: str) -> None:
    a.editor("save", name, "a1")
    a.run("player")("delete", name)
    b.editor("trash", expect=["a1"])


def a_child_acts_first(a: Desk, b: Desk, act: str) -> None:
    """A child's save counts as its parent's, and its read does not."""
    if act == "reads":
        _falls_behind(a, b)
        a.editor("in_a_child", "", "cat f")
        history = OUTDATED
    else:
        a.editor("save", "f", "a0")
        a.editor("in_a_child", "", "printf child > f")
        history = ["saved a0", "saved child", "saved a1"]
    a.editor("save", "f", "a1")
    b.editor("history", "f", expect=history)


def listings_come_ahead(a: Desk, b: Desk, first: str) -> None:
    """Those that come with a parent's listing go out of date, whether or not they were used."""
    b.editor("in_a_child", "", "mkdir -p d/e/deep d/gone; for f in f g h; do echo 1 >d/e/$f; done")
    a.editor("names", "d", expect=["e", "gone"])
    if first == "used":
        a.editor("names", "d/e", expect=["deep", "f", "g", "h"])
    b.editor("in_a_child", "d", "rmdir gone; cd e; rm g; mv h deep; printf b2 >f; printf b2 >new")
    a.editor("tree", "d", expect=["e", "e/deep", "e/deep/h", "e/f", "e/new"])
    a.editor("read", "d/e/f", expect="b2")


def replaced_unread(a: Desk, b: Desk, style: str) -> None:
    b.editor("save", "f", "b1")
    a.editor("save", "f", "a1", style)
    b.editor("history", "f", expect=["saved b1", "saved a1"])
    b.editor("notices", expect=1)


def found_missing(a: Desk, b: Desk, style: str) -> None:
    for name in ("f", "g", "h"):
        a.editor("look", name, expect="ENOENT")
    for name in ("f", "g", "h"):
        b.editor("save", name, "b1")
    a.editor("save", "f", "a1", style)
    a.run("cp")("save", "g", "a1", style)
    a.editor("read", "h", expect="b1")
    a.editor("save", "h", "a1", style)
    for name, kind in (("f", "side"), ("g", "side"), ("h", "saved")):
        b.editor("history", name, expect=["saved b1", f"{kind} a1"])


def its_folder_found_missing(a: Desk, b: Desk) -> None:
    a.editor("look", "d/e/f", expect="ENOENT")
    for folder in ("d", "d/e"):
        b.editor("make_folder", folder)
    b.editor("save", "d/e/f", "b1")
    a.editor("save", "d/e/f", "a1")
    b.editor("history", "d/e/f", expect=["saved b1", "side a1"])


def found_missing_in_another_spelling(a: Desk, b: Desk) -> None:
    composed, decomposed = "caf\u00e9", "cafe\u0301"
    a.editor("look", decomposed, expect="ENOENT")
    b.editor("save", composed, "b1")
    a.editor("save", composed, "a1")
    b.editor("history", decomposed, expect=["saved b1", "side a1"])


def found_missing_and_then_renamed_there(a: Desk, b: Desk) -> None:
    a.editor("look", "f", expect="ENOENT")
    b.editor("save", "g", "b1")
    b.editor("rename", "g", "f")
    a.editor("save", "f", "a1")
    b.editor("history", "f", expect=["saved b1", "side a1"])


def a_miss_leaves_a_rename_a_rename(a: Desk, b: Desk) -> None:
    b.editor("save", "f", "b1")
    a.editor("look", "g", expect="ENOENT")
    a.editor("rename", "f", "g")
    b.editor("history", "g", expect=["saved b1"])


def _render(desk: Desk, text: str, program: str = "blender", style: str = "") -> None:
    renderer = desk.run(program)
    for frame in FRAMES:
        renderer("save", frame, text, style)


def rendered_in_turn(a: Desk, b: Desk, style: str) -> None:
    _render(a, "a1")
    a.run("player")("read", FRAMES[0], expect="a1")
    _render(b, "b1", "ffmpeg", style)
    _render(a, "a2", "blender", style)
    for frame in FRAMES:
        b.editor("history", frame, expect=["saved a1", "saved b1", "saved a2"])
    b.editor("notices", expect=1)


def rendered_over_a_painted_frame(a: Desk, b: Desk) -> None:
    _render(a, "a1")
    b.editor("read", FRAMES[0], expect="a1")
    b.editor("save", FRAMES[0], "b1")
    b.run("cp")("save", FRAMES[1], "b1")
    compositor = b.run("blender")
    compositor("read", FRAMES[2], expect="a1")
    compositor("save", FRAMES[2], "b1")
    _render(a, "a2")
    for frame in FRAMES:
        b.editor("history", frame, expect=["saved a1", "saved b1", "side a2"])


def rendered_over_a_moved_frame(a: Desk, b: Desk) -> None:
    _render(a, "a1")
    b.run("blender")("save", "best.exr", "b1")
    b.run("mv")("rename", "best.exr", FRAMES[0])
    _render(a, "a2")
    b.editor("history", FRAMES[0], expect=["saved a1", "saved b1", "side a2"])


def rendered_over_a_restored_painting(a: Desk, b: Desk) -> None:
    frame = FRAMES[0]
    _render(a, "a1")
    b.editor("read", frame, expect="a1")
    b.editor("save", frame, "b1")
    _render(b, "b2")
    b.editor("restore", frame, "--version=2")
    _render(a, "a2")
    b.editor("read", frame, expect="b1")


def no_render_over_a_render(a: Desk, b: Desk) -> None:
    names = ["scene.blend", *FRAMES[:2]]
    first, second, compositor = a.run("blender"), b.run("blender"), a.run("blender")
    for name in names:
        first("save", name, "a1")
    compositor("read", names[2], expect="a1")
    for name in names:
        second("save", name, "b1")
    for program, name in zip((a.run("blender"), a.run("cp"), compositor), names, strict=True):
        program("save", name, "a2")
    for name in names:
        b.editor("history", name, expect=["saved a1", "saved b1", "side a2"])


def placeholders_give_way(a: Desk, b: Desk) -> None:
    ours, theirs = a.run("blender"), b.run("blender")
    for program in (ours, theirs):
        for frame in FRAMES:
            program("look", frame, expect="ENOENT")
    for program in (ours, theirs):
        for frame in FRAMES[:2]:
            program("touch", frame)
    for frame in FRAMES:
        theirs("save", frame, "b1")
    ours("save", FRAMES[1], "a1")
    ours("save", FRAMES[2], "")
    for frame, refusal in zip(FRAMES, (None, "EBUSY", None), strict=True):
        b.editor("read", frame, expect="b1")
        b.editor("touch", frame, expect=refusal)


def emptying_is_an_edit(a: Desk, b: Desk) -> None:
    b.editor("save", "f", "b1")
    a.editor("read", "f", expect="b1")
    a.editor("save", "f", "")
    b.editor("save", "f", "b2")
    a.editor("history", "f", expect=["saved b1", "saved ", "side b2"])


def a_folder_comes_back_as_it_was(a: Desk, b: Desk) -> None:
    for folder in ("d", "d/kept", "d/old"):
        a.editor("make_folder", folder)
    for name in ("d/f", "d/early", "d/earlier", "d/kept/f", "d/kept/early", "d/old/f"):
        a.editor("save", name, name)
    a.editor("delete", "d/earlier")
    a.editor("delete_folder", "d/old")
    b.editor("delete", "d/early")
    b.editor("delete", "d/kept/early")
    a.run("editor")("delete_folder", "d")
    b.editor("restore", "d")
    a.editor("tree", "d", expect=["f", "kept", "kept/f"])
    a.editor("read", "d/kept/f", expect="d/kept/f")


def a_folder_comes_back_twice(a: Desk, b: Desk) -> None:
    a.editor("make_folder", "d")
    for name in ("d/f", "d/g", "d/h"):
        a.editor("save", name, name)
    a.run("editor")("delete_folder", "d")
    b.editor("restore", "d")
    b.editor("delete", "d/g")
    b.editor("save", "d/new", "b1", "rename-over")
    b.editor("save", "d/h", "b2", "unlink")
    a.run("editor")("delete_folder", "d")
    b.editor("restore", "d")
    a.editor("tree", "d", expect=["f", "h", "new"])
    a.editor("read", "d/h", expect="b2")


def a_file_comes_back_to_a_new_folder(a: Desk, b: Desk) -> None:
    a.editor("make_folder", "d")
    a.editor("save", "d/f", "a1")
    b.editor("delete_folder", "d")
    a.editor("make_folder", "d")
    b.editor("history", "d/f", expect=["saved a1", "deleted "])
    b.editor("restore", "d/f")
    a.editor("load", "d/f", expect="a1")


def a_log_is_replaced_before_the_lock(a: Desk, b: Desk, style: str) -> None:
    b.editor("save", "f", "b1")
    a.editor("open", "f", "append")
    b.editor("save", "f", "a longer b2", style)
    a.editor("lock", "f", "flock", "exclusive")
    a.editor("write", "f", "a1")
    a.editor("close", "f")
    b.editor("history", "f", expect=["saved b1", "saved a longer b2", "saved a longer b2a1"])


def an_append_before_the_lock(a: Desk, b: Desk) -> None:
    b.editor("save", "f", "b1")
    a.editor("open", "f", "append")
    a.editor("write", "f", "a1")
    b.editor("save", "f", "b2")
    a.editor("lock", "f", "flock", "exclusive", expect="ESTALE")
    a.editor("close", "f")
    b.editor("history", "f", expect=["saved b1", "saved b2", "side b1a1"])


def open_lock_append(a: Desk, b: Desk, kind: str) -> None:
    b.editor("save", "f", "b1")
    updater, early = a.run("editor"), a.run("editor")
    a.editor("open", "f", "append")
    updater("open", "f", "update")
    early("open", "f", "read")
    b.editor("save", "f", "b2")
    updater("lock", "f", kind, "exclusive", expect="ESTALE")
    early("lock", "f", kind, "shared", expect="ESTALE")
    updater("close", "f")
    a.editor("lock", "f", kind, "exclusive")
    a.editor("write", "f", "a1")
    a.editor("close", "f")
    b.editor("history", "f", expect=["saved b1", "saved b2", "saved b2a1"])


def shared_locks(a: Desk, b: Desk, kind: str) -> None:
    a.editor("save", "f", "a1")
    writer = b.run("editor")
    for reader in (a.editor, b.editor):
        reader("open", "f", "read")
        reader("lock", "f", kind, "shared")
    b.editor("close", "f")
    writer("open", "f", "update")
    writer("lock", "f", kind, "exclusive", expect="EAGAIN")
    # A lock that is taken again must count, however the last one was let go.
    a.editor("lock", "f", kind, "none")
    a.editor("lock", "f", kind, "shared")
    writer("lock", "f", kind, "exclusive", expect="EAGAIN")
    a.editor("lock", "f", kind, "none")
    writer("wait_for_lock", "f", kind, "exclusive")
    a.editor("lock", "f", kind, "shared", expect="EAGAIN")
    writer("write", "f", "b1")
    writer("close", "f")
    a.editor("wait_for_lock", "f", kind, "shared", expect="ESTALE")


_PLAIN = [
    many_files_are_read_first,
    a_previewer_reads_first,
    a_shell_writes_again,
    the_program_renames_first,
    a_miss_leaves_a_rename_a_rename,
    rendered_over_a_painted_frame,
    no_render_over_a_render,
    placeholders_give_way,
    emptying_is_an_edit,
    a_third_desk_creates_the_name_first,
    neighbours_are_read_first,
    the_content_comes_back_first,
    the_folder_is_renamed_first,
    a_conflict_freezes_its_file,
    its_folder_found_missing,
    found_missing_in_another_spelling,
    found_missing_and_then_renamed_there,
    rendered_over_a_moved_frame,
    rendered_over_a_restored_painting,
    a_folder_comes_back_twice,
    an_append_before_the_lock,
    a_folder_comes_back_as_it_was,
    a_conflict_opens_in_mid_save,
    a_file_comes_back_to_a_new_folder,
    open_files.a_closed_save_meets_a_second_writer,
    open_files.another_closes_beside_a_killed_writer,
    open_files.a_child_keeps_an_emptied_file_open,
    open_files.a_mapping_outlives_its_close,
    open_files.a_folder_moves_under_an_open_file,
]
_VARIED: dict[Callable[[Desk, Desk, str], None], list[str]] = {
    another_program_reads_first: STYLES,
    replaced_unread: STYLES,
    found_missing: STYLES,
    rendered_in_turn: STYLES,
    a_log_is_replaced_before_the_lock: STYLES,
    the_name_looks_temporary: ["f.tmp", "f~"],
    a_late_save_follows_a_slow_one: ["free", "wanted"],
    a_deleted_backup_meets_a_save: ["current", "outdated"],
    open_lock_append: list(LOCKS),
    shared_locks: list(LOCKS),
    a_temporary_name_is_deleted_by_another: ["f.tmp", "f~"],
    a_child_acts_first: ["reads", "saves"],
    listings_come_ahead: ["used", "unused"],
    stale_saves.the_save_comes_after: list(stale_saves.NO_LOADS),
    stale_saves.the_file_was_loaded: ["beside-a-writer", "once-replaced"],
    open_files.a_draft_is_shared: ["neither", "first", "second"],
    open_files.a_writer_is_killed: ["truncate", "append", "update"],
    open_files.a_refill_is_killed: [".f.Xy12zQ", "f@"],
    open_files.half_a_new_file: ["f", FRAMES[0]],
    open_files.a_held_save_meets: ["nothing", "a-save", "a-rename", "a-new-folder"],
    open_files.an_open_file_is: ["deleted", "orphaned", "renamed", "replaced"],
}


def _with(script: Callable[[Desk, Desk, str], None], variant: str, a: Desk, b: Desk) -> None:
    script(a, b, variant)


SCRIPTS: dict[str, Callable[[Desk, Desk], None]] = {script.__name__: script for script in _PLAIN}
SCRIPTS |= {
    f"{script.__name__}-{variant}-case": partial(_with, script, variant)
    for script, variants in _VARIED.items()
    for variant in variants
}
