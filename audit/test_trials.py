"""Each test doctors a correct record of the trials in one way, and one promise alone must fail."""

import unittest
import zlib
from random import Random
from unittest.mock import patch

import pictures
from check import trial_violations
from content import EMPTY
from owner import FOLDER
from record import Call, Json
from trials import Trials

TREE = "ann.0.1"


class Doctored(unittest.TestCase):
    def setUp(self) -> None:
        self.trials = Trials()

    def call(self, role: str, machine: str, action: str, path: str = "", **given: object) -> Call:
        logs = self.trials.logs[role]
        if not any(log[0].machine == machine for log in logs):
            logs.append([Call(f"{machine}.0.0", machine, 0, action, path, given, ended_s=0)])
            return logs[-1][0]
        log = next(log for log in logs if log[0].machine == machine)
        log.append(Call(f"{machine}.0.{len(log)}", machine, 0, action, path, given, ended_s=0))
        return log[-1]

    def expect(self, *promises: str) -> None:
        found = {name: each for name, each in trial_violations(self.trials).items() if each}
        self.assertEqual(set(found), set(promises), found)


class Walks(Doctored):
    """Ann makes a folder with a frame, and saves the frame again."""

    def setUp(self) -> None:
        super().setUp()
        self.change("make-folder", "", FOLDER)
        self.change("make-folder", "/d", FOLDER)
        self.change("save", "/d/f", "one")
        self.change("save", "/d/f", "two")

    def change(self, kind: str, name: str, left: str | None) -> Call:
        return self.call("owner", "ann", kind, TREE + name, leaves={TREE + name: left})

    def find(self, name: str, found: str | list[str] | None) -> None:
        how = "list" if isinstance(found, list) else "read"
        self.call("walker", "ben", "walk", TREE).result["found"] = [[how, TREE + name, found]]

    def test_a_listing_that_misses_a_name(self) -> None:
        self.find("/d", [])
        self.find("/d", ["f"])
        self.expect()
        self.find("/d", [])
        self.expect("listings")

    def test_a_name_that_comes_back(self) -> None:
        self.change("delete", "/d/f", None)
        self.find("/d", ["f"])
        self.find("/d/f", None)
        self.expect()
        self.find("/d", ["f"])
        self.expect("listings")

    def test_a_small_file_that_goes_back(self) -> None:
        self.find("/d/f", "two")
        self.find("/d/f", "one")
        self.expect("listings")

    def test_a_name_or_a_content_that_nobody_made(self) -> None:
        for name, found in (("/d", ["g"]), ("/d", ["f", "f"]), ("/d/f", EMPTY)):
            self.setUp()
            self.find(name, found)
            self.expect("listings")

    def test_a_failed_save_excuses_only_its_own_name(self) -> None:
        self.change("save", "/d/g", "three").error = "ENOTCONN"
        self.find("/d/g", EMPTY)
        self.expect()
        self.find("/d/f", EMPTY)
        self.expect("listings")

    def test_half_a_rename(self) -> None:
        self.change("rename", "/d/f", None).arguments["leaves"][f"{TREE}/d/g"] = None
        self.find("/d/g", "two")
        self.expect()
        self.find("/d/f", "two")
        self.expect("listings")

    def test_a_sync_that_does_not_catch_up(self) -> None:
        self.change("synced", "/s", "three")
        self.find("", ["d", "s"])
        sync = self.call("walker", "ben", "sync")
        self.find("/d/f", "one")
        self.expect("listings")
        sync.error = "timed out"
        self.expect()

    def test_a_tree_that_never_arrives_unless_its_disk_was_lost(self) -> None:
        self.call("walker", "ben", "final-trees").result["trees"] = []
        self.expect("listings")
        self.trials.disks["ann"] = 1
        self.expect()

    def test_a_marker_that_overtakes_a_frame(self) -> None:
        for marker, name, found in (("", "/d", []), ("/d", "/d/f", None), ("", "/d/f", "one")):
            self.setUp()
            self.change("marker", f"{marker}/DONE", EMPTY)
            self.find(f"{marker}/DONE", EMPTY)
            self.expect()
            self.find(name, found)
            self.expect("markers")

    def test_a_marker_says_nothing_of_later_saves(self) -> None:
        self.change("marker", "/DONE", EMPTY)
        self.change("save", "/d/f", "three")
        self.find("/DONE", EMPTY)
        self.find("/d/f", "two")
        self.expect()


class Races(Doctored):
    """Ann claims a frame and fills it. Ben fills it too."""

    def setUp(self) -> None:
        super().setUp()
        self.claim = self.call("racer", "ann", "claim", "f")
        fills = [self.call("racer", machine, "fill", "f").id for machine in ("ann", "ben")]
        self.versions: list[Json] = [
            {"kind": kind, "content": found, "workstation": "ben"}
            for kind, found in zip(("saved", "saved", "side"), (EMPTY, *fills), strict=True)
        ]
        self.trials.races["f"] = self.versions
        self.expect()

    def test_the_later_fill_replaces_the_first(self) -> None:
        self.versions[2]["kind"] = "saved"
        self.expect("races")

    def test_a_fill_that_is_dropped(self) -> None:
        self.versions.pop()
        self.expect("races")

    def test_a_placeholder_over_a_frame_or_beside_it(self) -> None:
        for kind in ("saved", "side"):
            self.setUp()
            self.versions.append(self.versions[0] | {"kind": kind})
            self.expect("races")

    def test_a_placeholder_that_beats_the_frames(self) -> None:
        self.versions[1]["kind"] = "side"
        self.expect("races")

    def test_a_refusal_with_no_conflict(self) -> None:
        self.versions.pop()
        self.trials.logs["racer"][1][0].error = "EBUSY"
        self.expect("races")

    def test_a_workstation_that_ends_with_the_placeholder(self) -> None:
        self.call("racer", "cat", "final-frames").result["f"] = EMPTY
        self.expect("races")


class Screenings(Doctored):
    def setUp(self) -> None:
        super().setUp()
        for path in ("dpx/1", "dpx/2"):
            self.call("footage", "ann", "write", path, take=1, size=2, pieces=["a", "b"])
        self.play = self.call("viewer", "ben", "play", "dpx", take=1, paths=["dpx/1", "dpx/2"])
        for path in ("dpx/1", "dpx/2"):
            self.view = self.call("viewer", "ben", "view", path, take=1, unplugged=False)
            self.view.result = {"size": 2, "pieces": {"0": "a", "1": "b"}, "idle_s": 0.1}
        self.expect()

    def test_a_wrong_piece_size_or_listing(self) -> None:
        for target, doctored in (
            (self.view.result["pieces"], {"1": "a"}),
            (self.view.result, {"size": 1}),
            (self.play.arguments, {"paths": ["dpx/1"]}),
        ):
            with patch.dict(target, doctored):
                self.expect("pictures")

    def test_a_failed_read_is_excused_only_if_it_was_no_stream(self) -> None:
        self.view.error = "EIO"
        self.expect("plays-on")
        with patch.dict(self.view.result, idle_s=1.2):
            self.expect()
        self.view.arguments["unplugged"] = True
        self.expect()

    def test_a_movie_must_outlast_a_pulled_cable(self) -> None:
        del self.trials.logs["viewer"][0][1]
        self.view.error, self.view.arguments["unplugged"] = "EIO", True
        self.expect("plays-on")

    def test_a_viewer_that_dies_of_a_signal(self) -> None:
        self.view.ended_s = None
        self.expect("plays-on")


class Locks(Doctored):
    def test_a_lost_repeated_or_conflicting_line(self) -> None:
        line = self.call("tally", "ann", "append", "flock.log").id
        final = self.call("tally", "ben", "final-tallies")
        final.result = {"flock.log": ["start", line]}
        self.expect()
        for doctored in (["start"], ["start", line, line]):
            with patch.dict(final.result, {"flock.log": doctored}):
                self.expect("shared-locks")
        final.result["flock (conflict).log"] = []
        self.expect("shared-locks")

    def test_a_writer_under_a_shared_lock(self) -> None:
        self.call("tally", "ann", "shared-read").result = {"left": ["a"], "right": ["a", "b"]}
        self.expect("shared-locks")


class Cases(Doctored):
    def test_a_wrong_outcome_or_an_absent_desk(self) -> None:
        self.call("cases", "ann", "case", "c", desk="a")
        self.expect("cases")
        self.call("cases", "ben", "case", "c", desk="b")
        self.call("cases", "cat", "case", "c", desk="c")
        step = self.call("cases", "ben", "touch", "c/f", expected="EBUSY")
        self.expect("cases")
        step.result["answer"] = "EBUSY"
        self.expect()


class FullDisks(Doctored):
    def setUp(self) -> None:
        super().setUp()
        saved = self.call("full", "ann", "save", "f").id
        self.refused = self.call("full", "ann", "save", "g")
        self.refused.error, self.refused.result["closed"] = "ENOSPC", True
        self.reads = [
            self.call("full", "ann", "read-back"),
            self.call("full", "ben", "final-read-back"),
        ]
        for read in self.reads:
            read.result["f"] = saved
        self.expect()

    def test_the_wrong_call_or_error(self) -> None:
        with patch.dict(self.refused.result, closed=False):
            self.expect("full-disk")
        self.refused.error = "EIO"
        self.expect("full-disk")

    def test_a_lack_of_descriptors(self) -> None:
        self.refused.action = "hold"
        self.expect("full-disk")
        self.refused.error = "EMFILE"
        self.expect()
        self.refused.error = None
        self.expect("full-disk")

    def test_a_save_that_is_lost_or_cannot_be_read(self) -> None:
        for read in self.reads:
            with patch.dict(read.result, clear=True):
                self.expect("full-disk")
            with patch.object(read, "error", "ENOSPC"):
                self.expect("full-disk")


class Pictures(unittest.TestCase):
    def test_they_differ_and_are_neither_noise_nor_flat(self) -> None:
        for picture in (pictures.dpx, pictures.exr, pictures.v210):
            first = picture(Random(1))
            self.assertNotEqual(first, picture(Random(2)))
            self.assertTrue(0.3 < len(zlib.compress(first, 1)) / len(first) < 0.95)
