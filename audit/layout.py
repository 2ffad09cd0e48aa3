"""The names that the recorders work on, relative to the project."""

from pathlib import Path, PurePosixPath

SHARED = [f"shared/f{number}.dat" for number in range(6)]
BOOKED = [f"booked/{folder}/f{number}.dat" for folder in ("a", "a-old") for number in range(2)]
# Equal, nested and enclosing scopes, and two that only look nested.
SCOPES = ["booked", "booked/a", "booked/a-old", "booked/a/f0.dat"]
# Only these are left empty for long on purpose, so that the others still may not go missing.
SLOW = [f"slow/f{number}.dat" for number in range(2)]
LOCKED = "locked/f0.dat"
# By kind of lock. These are saved only once the faults are over, so they may never conflict.
TURNS = {kind: f"turns/{kind}/f0.dat" for kind in ("flock", "fcntl", "lock-file")}
COMMON = [*SHARED, *BOOKED, *SLOW, LOCKED]
# Folders here are made, moved and deleted. No name in it is used twice.
TREES = "trees"
LATE = "late"
RENDER = "private/render.dat"
FOLDERS = [
    *sorted({str(PurePosixPath(path).parent) for path in [*COMMON, *TURNS.values()]}),
    *("private", TREES, LATE),
]
# An empty file beside each file that is saved under `flock` or `fcntl`.
GUARD = "guard"
LOCK_FILE = "turn.lock"
BACKUP_SUFFIX = "~"
TEMPORARY_SUFFIXES = (".tmp", "@")

# These are folders of a second project, which `trials` gives.
WALKS, RACES, TALLIES, PICTURES, FULL = "walks", "races", "tallies", "pictures", "full"
CASES, BATONS = "cases", "batons"
TRIAL_FOLDERS = [WALKS, RACES, TALLIES, PICTURES, FULL, CASES, BATONS]


def trials(project: Path) -> Path:
    """Where every program but the recorder works, out of reach of the survey's changes."""
    return project.with_name(f"{project.name}-trials")


def private(machine: str) -> list[str]:
    return [f"private/{machine}.f{number}.dat" for number in range(2)]


def original(path: str) -> str:
    """The name that a backup was renamed from. Any other name is its own."""
    return "".join(path.partition(".dat")[:2])


def identity(path: str) -> str:
    """What stays the same when a file is renamed to a backup, or its folder is moved."""
    return PurePosixPath(path).name if within(path, TREES) else original(path)


def within(path: str, scope: str) -> bool:
    return PurePosixPath(path).is_relative_to(scope)
