"""What a walker finds at a name only moves forward along its owner's log.

Seeing a marker moves it past the saves that the marker follows. Seeing that the owner had synced,
and then syncing, moves it past every earlier change. A name that is missed, or that comes back
from the dead, is then a step backwards.
"""

from collections import defaultdict
from collections.abc import Iterator
from posixpath import dirname

from layout import TEMPORARY_SUFFIXES
from owner import FOLDER, Owner
from record import Call
from trials import Trials
from walker import LIST, Walker

# What a listing shows of a name: that something is there.
PRESENT = "present"
# One writer in a tree of its own has nobody to clash with.
CLASHES = ("EBUSY", "EEXIST", "ENOTEMPTY", "ESTALE")
MARKERS, LISTINGS = "markers", "listings"


class Trees:
    """Every owner's changes, numbered in the order of their logs."""

    def __init__(self, trials: Trials) -> None:
        self.changes = trials.calls(Owner.ROLE)
        self.states: dict[str, list[tuple[int, str | None]]] = {}
        self.children: dict[str, set[str]] = defaultdict(set)
        self.in_tree: dict[str, list[int]] = defaultdict(list)
        # A call that failed may have left anything.
        self.uncertain: set[str] = set()
        for number, call in enumerate(self.changes):
            self.in_tree[tree_of(call.path)].append(number)
            leaves = dict(call.arguments["leaves"])
            if call.action == "rename":
                leaves[list(leaves)[1]] = self.states[call.path][-1][1]
            for path, left in leaves.items():
                self.states.setdefault(path, [(-1, None)]).append((number, left))
                self.children[dirname(path)].add(path)
            if not call.succeeded:
                self.uncertain |= set(leaves)


def tree_of(path: str) -> str:
    return path.partition("/")[0]


class Progress:
    """For each name, the change that one workstation's disk must have reached, and why."""

    def __init__(self, trees: Trees) -> None:
        self.trees = trees
        self.floors: dict[str, tuple[int, str, str]] = {}
        self.reached: set[int] = set()
        self.synced: set[int] = set()

    def require(self, number: int, promise: str, reason: str) -> None:
        for path in self.trees.changes[number].arguments["leaves"]:
            self._raise(path, number, promise, reason)

    def _raise(self, path: str, number: int, promise: str, reason: str) -> None:
        if number > self.floors.get(path, (-1,))[0]:
            self.floors[path] = number, promise, reason

    def _before(self, number: int) -> list[int]:
        tree = tree_of(self.trees.changes[number].path)
        return [earlier for earlier in self.trees.in_tree[tree] if earlier < number]

    def sync(self) -> None:
        for number in self.synced:
            for earlier in self._before(number):
                self.require(earlier, LISTINGS, "its owner's sync and its own")
        self.synced.clear()

    def see(self, found: dict[str, str | None]) -> Iterator[tuple[str, str]]:
        """Takes one system call's findings. What they imply binds only later calls."""
        reached = set()
        for path, shown in found.items():
            if path in self.trees.uncertain or path.endswith(TEMPORARY_SUFFIXES):
                continue
            floor, promise, reason = self.floors.get(path, (-1, LISTINGS, ""))
            states = self.trees.states.get(path, [(-1, None)])
            fitting = [n for n, left in states if left == shown or (left and shown == PRESENT)]
            if later := [number for number in fitting if number >= floor]:
                reached.add(later[0])
                self._raise(path, later[0], LISTINGS, "having seen it")
            elif fitting:
                change = self.trees.changes[floor]
                was = f"{change.action} {change.id}, which it had by {reason}"
                yield promise, f"{path} was {shown or 'missing'}, as before {was}"
            else:
                yield LISTINGS, f"{path} was {shown}, which its owner never left there"
        for number in reached - self.reached - {-1}:
            self._follow(number)
        self.reached |= reached

    def _follow(self, number: int) -> None:
        change = self.trees.changes[number]
        if change.action == "synced":
            self.synced.add(number)
        elif change.action == "marker":
            for earlier in self._before(number):
                save = self.trees.changes[earlier]
                folders = dirname(save.path), dirname(dirname(save.path))
                if save.action == "save" and dirname(change.path) in folders:
                    self.require(earlier, MARKERS, f"seeing {change.path}")
        elif len({dirname(path) for path in change.arguments["leaves"]}) == 1:
            self.require(number, LISTINGS, "seeing its other name")


def _findings(trees: Trees, walk: Call) -> Iterator[dict[str, str | None]]:
    for how, path, found in walk.result.get("found", []):
        if how != LIST or found is None:
            yield {path: found}
            continue
        listed = {f"{path}/{name}": PRESENT for name in found}
        yield {path: FOLDER, **dict.fromkeys(trees.children[path]), **listed}


def _violations(trials: Trials) -> Iterator[tuple[str, str]]:
    trees = Trees(trials)
    for call in trees.changes:
        if call.error in CLASHES:
            yield LISTINGS, f"{call.id}: {call.action} of its own {call.path} gave {call.error}"
    for log in trials.logs[Walker.ROLE]:
        progress = Progress(trees)
        for call in log:
            findings = list(_findings(trees, call))
            if call.action == "sync" and call.succeeded:
                progress.sync()
            elif call.action == "final-trees":
                for number, change in enumerate(trees.changes):
                    if trials.is_owed(change):
                        progress.require(number, LISTINGS, "the end")
                others = [t for t in trees.in_tree if not t.startswith(f"{call.machine}.")]
                listed = call.result.get("trees", [])
                findings = [{tree: PRESENT if tree in listed else None for tree in others}]
            elif call.action == "final-walk" and (errors := call.error or call.result["errors"]):
                yield LISTINGS, f"{call.id}: with everything healed, a walk gave {errors}"
            for how, path, names in call.result.get("found", []):
                if how == LIST and names and len(set(names)) < len(names):
                    yield LISTINGS, f"{call.id}: a listing of {path} repeats a name"
            for found in findings:
                for promise, violation in progress.see(found):
                    yield promise, f"{call.id}: {violation}"


def check(trials: Trials) -> Iterator[str]:
    return (violation for promise, violation in _violations(trials) if promise == LISTINGS)


def check_markers(trials: Trials) -> Iterator[str]:
    return (violation for promise, violation in _violations(trials) if promise == MARKERS)
