"""One user loses a project, and becomes a viewer of another. The log is judged as a case's is."""

import errno
from collections.abc import Callable
from pathlib import Path

import layout
from cases import ROLE
from command import CommandError, report, rushes
from lab import Lab
from record import Log

CLOSED, OPEN = "closed", "open"
HUB = "hub-1"


def _lists(command: str, path: Path) -> bool:
    try:
        return bool(report(command, path))
    except CommandError:
        return False


def shut_out(lab: Lab, insider: str, outsider: str, all_projects: str) -> None:
    """Both projects are small, so their listings may have come along with the top folder's."""
    theirs, ours = lab.project(insider).parent, lab.project(outsider).parent
    log = Log(lab.records / ROLE / "outsider", outsider, 0)

    def expect(expected: object, action: str, path: str, act: Callable[[Path], object]) -> None:
        with log.ending(log.begin(action, path, expected=expected)) as call:
            try:
                call.result["answer"] = act(ours / path)
            except OSError as error:
                call.result["answer"] = errno.errorcode[error.errno or errno.EIO]

    def administer(*words: str) -> None:
        rushes("admin", *words, "--data", lab.data(HUB))

    def names(folder: Path) -> list[str]:
        return sorted(each.name for each in folder.iterdir())

    for project in (CLOSED, OPEN):
        (theirs / project / "d").mkdir(parents=True)
        (theirs / project / "d/f").write_text("b1")
    rushes("sync", theirs)
    lab.lab("stop", outsider)
    lab.lab("start", outsider)
    rushes("sync", ours)
    everything = [CLOSED, lab.project(outsider).name, layout.trials(lab.project(outsider)).name]
    expect([*everything, OPEN], "names", "", names)
    user = report("status", ours)["user"]
    administer("grant", user, OPEN, "viewer")
    administer("user", user, "--all-projects", all_projects)
    for restarts in (False, True):
        if restarts:
            lab.lab("kill", outsider)
            lab.lab("start", outsider)
        rushes("sync", ours)
        expect([OPEN], "names", "", names)
        expect("ENOENT", "names", f"{CLOSED}/d", names)
        expect("ENOENT", "read", f"{CLOSED}/d/f", Path.read_text)
        expect(False, "history", f"{CLOSED}/d/f", lambda path: _lists("history", path))
        expect("b1", "read", f"{OPEN}/d/f", Path.read_text)
        expect("EACCES", "save", f"{OPEN}/d/f", lambda path: path.write_text("c1"))
        expect("EACCES", "delete", f"{OPEN}/d/f", Path.unlink)
    administer("grant", user, CLOSED, "viewer")
    rushes("sync", ours)
    expect("b1", "read", f"{CLOSED}/d/f", Path.read_text)
