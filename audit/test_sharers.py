"""Each test doctors a correct record of the `sharing` part or of a drill in one way."""

from unittest.mock import patch

from content import EMPTY
from loner import MISSING
from mover import FOLDERS, WALKS
from record import Call
from test_trials import Doctored


class Slots(Doctored):
    """Ann counts in slot 0, and then Ben in slot 1."""

    def setUp(self) -> None:
        super().setUp()
        self.first = self.count("ann", 0, 1)
        self.count("ben", 1, 1)
        self.versions = self.call("counter", "ann", "history", "f").result["versions"] = []
        for machine, slots in (("ann", "00"), ("ann", "10"), ("ben", "11")):
            self.version("saved", machine, slots)

    def count(self, machine: str, slot: int, count: int, whole: bool = False) -> Call:
        call = self.call("counter", machine, "count", "f", slot=slot, count=count, whole=whole)
        call.ended_s = 1
        return call

    def version(self, kind: str, machine: str, slots: str) -> None:
        number = len(self.versions) + 1
        self.versions.append(
            {"kind": kind, "workstation": machine, "version": number, "slots": list(slots)}
        )

    def test_a_save_that_undoes_a_colleagues(self) -> None:
        self.version("side", "ben", "01")
        self.expect()
        self.version("saved", "ben", "01")
        self.expect("shared-files")

    def test_a_resolve_may_go_back(self) -> None:
        self.version("chosen", "ben", "01")
        self.version("saved", "ben", "01")
        self.expect()

    def test_a_closed_save_that_is_in_no_version(self) -> None:
        self.count("ann", 0, 2)
        self.version("unfinished", "ann", "21")
        self.expect("shared-files")
        self.first.arguments["whole"] = True
        self.expect()
        self.first.ended_s = 0
        self.expect("shared-files")


class Loners(Doctored):
    def read(self, found: str) -> Call:
        call = self.call("loner", "ann", "read", "f")
        call.result["found"] = found
        return call

    def test_an_emptied_file_that_comes_back(self) -> None:
        self.read(MISSING)
        self.call("loner", "ann", "save", "f", leaves={"f": "one"})
        emptying = self.call("loner", "ann", "empty", "f", leaves={"f": EMPTY})
        self.read("one")
        self.expect("own-saves")
        emptying.error = "ENOTCONN"
        self.expect()
        emptying.error = "EBUSY"
        self.expect("own-saves")

    def test_a_removed_file_returns_only_if_its_prompt_refill_is_cut_short(self) -> None:
        self.call("loner", "ann", "save", "f", leaves={"f": "one"})
        self.call("loner", "ann", "rename", "f", leaves={"f": MISSING, "g": "one"})
        refill = self.call("loner", "ann", "save", "f", leaves={"f": "two"})
        self.read("one")
        self.expect("own-saves")
        refill.error = "ENOTCONN"
        self.expect()
        refill.started_s = 3
        self.expect("own-saves")

    def test_half_a_save_is_only_for_a_new_file(self) -> None:
        first = self.call("loner", "ann", "save", "f", leaves={"f": "one"})
        self.call("loner", "ann", "save", "f", leaves={"f": "two"}).error = "ENOTCONN"
        self.read("partial:two:0")
        self.expect("own-saves")
        first.arguments["leaves"] = {"f": MISSING}
        self.expect()


class Moves(Doctored):
    def test_a_folder_that_stays_out_of_sight(self) -> None:
        walk = self.call("mover", "ann", "walk")
        walk.result["walks"] = [FOLDERS[1:], FOLDERS]
        self.expect()
        for wrong in (FOLDERS[1:], [*FOLDERS, "d0/d1"]):
            with patch.dict(walk.result, walks=[wrong] * WALKS):
                self.expect("moves")

    def test_trees_that_end_apart(self) -> None:
        ends = [self.call("mover", machine, "final-walk") for machine in ("ann", "ben")]
        for end in ends:
            end.result["walks"] = [FOLDERS]
        self.expect()
        ends[0].result["walks"] = [[*FOLDERS[:-1], f"d0/{FOLDERS[-1]}"]]
        self.expect("moves")


class Drills(Doctored):
    def test_a_drill_that_differs_stops_or_checks_nothing(self) -> None:
        drill = self.call("drills", "one", "drill", "one")
        self.expect("drills")
        step = self.call("drills", "one", "expect", "a read", expected="a1")
        step.result["answer"] = "a1"
        self.expect()
        with patch.dict(step.result, answer="EIO"):
            self.expect("drills")
        drill.ended_s = None
        self.expect("drills")
