"""A file's versions, as the survey found them."""

from dataclasses import dataclass

# The checker's own kind, for a side that repeats what a slow save had taken from the name.
RECALLED = "recalled"
NEVER_CURRENT = ("side", "unfinished", "placeholder", RECALLED)


@dataclass(frozen=True)
class Version:
    path: str
    number: int
    kind: str
    machine: str
    time_s: float
    content: str | None
    error: str | None
    # The hub's time at its file's first version. One batch has one time, so the author's follows.
    born_s: tuple[float, float]

    @property
    def became_current(self) -> bool:
        return self.kind not in NEVER_CURRENT

    @property
    def is_landing(self) -> bool:
        """Whether a save arrived here, as opposed to an earlier content being used again."""
        return self.kind in ("saved", "side")

    @property
    def is_deletion(self) -> bool:
        """Either a plain one, or the side of a conflict that someone chose."""
        return self.became_current and self.content is None

    @property
    def place(self) -> tuple[float, tuple[float, float], int]:
        return self.time_s, self.born_s, self.number

    def precedes(self, other: "Version") -> bool:
        """Orders the versions at a name, even those of successive files.

        An edit can reach a file that has left the name. It has no order against its successor's
        versions until then.
        """
        in_turn = (self.born_s, self.number) < (other.born_s, other.number)
        return in_turn and self.time_s <= other.time_s

    def __str__(self) -> str:
        return f"{self.path} version {self.number} ({self.kind} by {self.machine}: {self.content})"


@dataclass
class History:
    path: str
    live: bool
    versions: list[Version]

    @property
    def current(self) -> list[Version]:
        return [version for version in self.versions if version.became_current]

    @property
    def contents(self) -> list[str]:
        return [version.content for version in self.versions if version.content]
