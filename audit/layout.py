"""The names that the recorders work on, relative to the project."""

from pathlib import PurePosixPath

SHARED = [f"shared/f{number}.dat" for number in range(6)]
BOOKED = [f"booked/{folder}/f{number}.dat" for folder in ("a", "a-old") for number in range(2)]
# Equal, nested and enclosing scopes, and two that only look nested.
SCOPES = ["booked", "booked/a", "booked/a-old", "booked/a/f0.dat"]
FOLDERS = ["shared", "booked/a", "booked/a-old", "private"]
BACKUP_SUFFIX = "~"
TEMPORARY_SUFFIX = ".tmp"


def private(machine: str) -> list[str]:
    return [f"private/{machine}.f{number}.dat" for number in range(2)]


def within(path: str, scope: str) -> bool:
    return PurePosixPath(path).is_relative_to(scope)
