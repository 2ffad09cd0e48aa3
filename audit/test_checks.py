"""Each test doctors a correct record in one way, and the right promise, alone, must fail."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

import content
import layout
import record
from doctored import PATH, DoctoredRecords, hub_time


class Promises(DoctoredRecords):
    def test_the_correct_record_passes(self) -> None:
        self.expect()

    def test_a_dropped_save(self) -> None:
        self.save("ann", self.second)
        self.expect("never-dropped")

    def test_a_save_that_was_synced_and_never_closed(self) -> None:
        save = self.save("ann", self.second)
        save.ended_s = None
        self.expect()
        save.result["synced"] = True
        self.expect("never-dropped")

    def test_a_conflict_on_a_current_base(self) -> None:
        self.begin_file(layout.SHARED[0])
        base = self.commit(self.save("ann", None), "saved", 40)
        self.commit(self.save("ben", base), "side", 41)
        self.expect("one-order")

    def test_only_the_edit_that_met_a_deletion_leaves_a_conflict_to_join(self) -> None:
        edit = self.commit(self.save("ann", self.deleted_file()), "saved", 42)
        self.commit(self.save("ann", edit), "side", 43)
        self.expect()
        resolved = self.commit(self.save("ann", edit), "saved", 44)
        self.commit(self.save("ann", resolved), "side", 45)
        self.expect("one-order")

    def test_only_that_edits_author_joins_its_conflict(self) -> None:
        edit = self.commit(self.save("ann", self.deleted_file()), "saved", 42)
        self.commit(self.save("cat", edit), "side", 43)
        self.expect("one-order")

    def test_a_save_that_joins_a_conflict_which_its_author_had_resolved(self) -> None:
        edit = self.commit(self.save("ann", self.deleted_file()), "saved", 42)
        self.resolve("ann")
        self.commit(self.save("ann", edit), "side", 43)
        self.expect("one-order")

    def test_a_save_that_joins_a_conflict_which_a_colleague_had_resolved(self) -> None:
        edit = self.commit(self.save("ann", self.deleted_file()), "saved", 42)
        self.commit(self.save("ann", edit), "side", 44)
        self.call("cat", "read", self.path).result["content"] = edit
        self.resolve("cat")
        self.begin_file(layout.SHARED[0])
        self.commit(self.save("cat", None), "saved", 45)
        self.expect()
        self.versions[-1]["time"] = hub_time(43)
        self.expect("one-order")

    def test_a_save_kept_only_as_unfinished(self) -> None:
        self.commit(self.save("ann", self.second), "unfinished", 40)
        self.expect("never-dropped")

    def test_a_wipe_excuses_only_what_had_not_synced(self) -> None:
        self.save("ann", self.second)
        self.call("ann", "sync", disk=1)
        self.expect()
        self.call("ann", "sync")
        self.expect("never-dropped")

    def test_a_disk_that_is_put_back_owes_what_its_copy_had(self) -> None:
        self.save("ann", self.second).ended_s = 5
        self.losses = [{"machine": "ann", "disk": 0, "kept_s": 4, "lost_s": 9}]
        self.expect()
        self.losses[0]["kept_s"] = 6
        self.expect("never-dropped")
        self.call("ann", "sync", disk=2)
        self.expect()

    def test_only_a_disk_that_was_put_back_shows_its_earlier_queue(self) -> None:
        self.call("ben", "read", disk=1).result["content"] = self.side
        self.expect("whole-reads")
        self.losses = [{"machine": "ben", "disk": 0, "kept_s": 4, "lost_s": 9}]
        self.expect()

    def test_a_disk_that_was_put_back_finishes_only_a_save_that_its_copy_had_begun(self) -> None:
        begun = self.save("ann", self.second)
        begun.arguments["style"], begun.started_s, begun.ended_s = "unlink", 3, None
        self.commit(self.save("ann", None, disk=1), "saved", 40)
        self.expect("one-order")
        self.put_back("ann", 2)
        self.expect("one-order")
        self.put_back("ann", 4)
        self.expect()
        for doctored in ({"base": self.first}, {"style": "truncate"}):
            with patch.dict(begun.arguments, doctored):
                self.expect("one-order")
        begun.ended_s = 5
        self.expect()
        begun.ended_s = 3.5
        self.expect("one-order", "never-dropped")

    def test_a_disk_that_was_put_back_may_back_up_a_save_in_its_queue(self) -> None:
        _, killed = self.early_backup()
        self.logs["ann", 1], killed.disk = [self.logs["ann", 0].pop()], 1
        self.expect("one-order")
        self.put_back("ann", 4)
        self.expect()

    def test_a_disk_that_was_put_back_may_refill_from_its_own_side(self) -> None:
        side = self.save("ann", self.second)
        side.arguments["size"] = 200
        self.commit(side, "side", 35)
        self.begin_file(PATH)
        refill = self.save("ann", side.id, disk=1)
        refill.result["removed_bytes"] = 100
        self.commit(refill, "saved", 40)
        self.expect("one-order")
        self.put_back("ann", 4)
        self.expect()

    def test_a_disk_that_was_put_back_may_extend_its_reservation(self) -> None:
        self.reserve("ann", "booked", 1, 40)
        self.commit(self.save("ann", self.second), "saved", 51)
        self.put_back("ann", 4)
        self.reserve("ann", "booked", 2, 45, disk=1)
        self.expect("exclusive-reservations")
        self.logs["ann", 1][0].result["answer"]["number"] = 1
        self.expect()

    def test_a_reservation_that_ended_before_its_disk_was_lost(self) -> None:
        self.reserve("ben", "booked", 1, 15)
        self.losses = [{"machine": "ben", "disk": 0, "kept_s": 0, "lost_s": 9}]
        self.expect()
        self.losses[0]["lost_s"] = 12
        self.expect("exclusive-reservations")

    def test_a_full_disk_cuts_short_only_a_save_at_the_name_itself(self) -> None:
        save = self.save("ann", self.second)
        self.commit_half(save, "saved", 40)
        save.ended_s, save.error = 0, "EIO"
        self.expect("whole-reads")
        for save.error in ("EMFILE", "ENOSPC"):
            self.expect()
        for save.arguments["style"] in ("rename-over", "rename-twice"):
            self.expect("whole-reads")
        save.arguments["style"] = "truncate"
        with patch.dict(save.result, {"never_opened": True}):
            self.expect("whole-reads")
        part = self.versions.pop()["content"]
        self.read("ann", part)
        self.expect()
        self.read("ben", part)
        self.expect("whole-reads")

    def test_one_writer_conflicts_only_with_a_save_that_its_disk_has_forgotten(self) -> None:
        self.begin_file("private/cat.f0.dat")
        old = self.commit(self.save("cat", None), "saved", 40)
        forgotten = self.save("cat", old)
        forgotten.started_s = forgotten.ended_s = 5
        self.commit(forgotten, "saved", 41)
        stale = self.save("cat", old, disk=1)
        self.commit(stale, "side", 42)
        self.commit(self.save("cat", stale.id, disk=1), "side", 43)
        self.put_back("cat", kept_s=4)
        self.expect()
        for kept_s in (0, 6):
            self.put_back("cat", kept_s)
            self.expect("one-order")
        self.put_back("cat", kept_s=4)
        stale.arguments["base"] = forgotten.id
        self.expect("one-order")
        stale.arguments["base"] = old
        self.commit(self.save("cat", forgotten.id, disk=1), "saved", 44)
        self.expect()
        self.commit(self.save("cat", stale.id, disk=1), "side", 45)
        self.expect("one-order")

    def test_only_an_empty_creation_gives_way_to_another_creation(self) -> None:
        self.begin_file(layout.SHARED[0])
        killed = self.save("ann", None)
        killed.arguments["style"] = "create"
        self.commit_half(killed, "saved", 40)
        self.commit(self.save("ben", None), "saved", 41)
        self.expect("one-order")
        self.versions[0]["content"] = content.EMPTY
        self.expect()
        killed.arguments |= {"style": "unlink", "base": self.first}
        self.expect("one-order")

    def test_emptying_a_file_is_an_edit(self) -> None:
        self.begin_file(layout.SHARED[0])
        self.commit(self.save("ann", None), "saved", 40)
        killed = self.save("ann", None)
        killed.arguments["style"] = "create"
        self.commit_half(killed, "saved", 41)
        self.versions[-1]["content"] = content.EMPTY
        self.expect()
        self.commit(self.save("ben", None), "saved", 42)
        self.expect("one-order")

    def test_a_silent_overwrite(self) -> None:
        self.commit(self.save("cat", self.first), "saved", 40)
        self.expect("one-order")

    def test_a_creation_replaces_only_what_its_author_had_moved_away(self) -> None:
        interrupted = self.save("ann", self.second)
        interrupted.ended_s = None
        self.commit(self.save("ann", None), "saved", 40)
        self.expect("one-order")
        interrupted.arguments["style"] = "rename-away"
        self.expect()
        interrupted.arguments["base"] = self.first
        self.expect("one-order")

    def test_a_creation_replaces_a_restored_content_only_if_its_author_had_seen_it(self) -> None:
        base = self.deleted_file()
        self.commit(self.logs["ann", 0][-1], "restored", 42)
        read = self.call("cat", "read", self.path)
        self.commit(self.save("cat", None), "saved", 43)
        read.result["content"] = None
        self.expect("one-order")
        read.result["content"] = base
        self.expect()
        del self.versions[1:3]
        self.expect("one-order")

    def test_a_save_that_lands_twice(self) -> None:
        self.commit(self.logs["ann", 0][-1], "side", 40)
        self.expect("one-order")

    def test_a_deletion_that_nobody_made(self) -> None:
        interrupted = self.save("ben", self.second)
        interrupted.arguments["style"], interrupted.ended_s = "rename-away", None
        self.commit(interrupted, "side", 40)
        self.versions[-1]["content"] = None
        self.expect("one-order")
        interrupted.arguments["style"] = "unlink"
        self.expect()

    def test_a_file_that_goes_with_a_folder_whose_deleter_had_not_seen_it(self) -> None:
        self.begin_file("trees/x/new.dat")
        self.commit(self.save("ann", None), "saved", 40)
        self.live = False
        deletion = self.call("ben", "delete-folder", "trees/x")
        deletion.arguments["names"] = ["old.dat"]
        self.expect("never-dropped")
        deletion.arguments["names"] = ["old.dat", "new.dat"]
        self.expect()

    def test_workstations_that_end_with_different_folders(self) -> None:
        self.call("ann", "final-listing").result["paths"] = ["trees/x", "trees/x/y"]
        self.call("ben", "final-listing").result["paths"] = ["trees/y", "trees/y/x"]
        self.expect("one-order")

    def test_a_conflict_under_a_lock(self) -> None:
        self.begin_file(layout.TURNS["flock"])
        base = self.commit(self.save("ann", None), "saved", 40)
        self.commit(self.save("ann", base), "saved", 41)
        self.expect()
        self.commit(self.save("ben", base), "side", 42)
        self.expect("locks")

    def test_a_render_that_cannot_be_read_while_it_is_uploaded(self) -> None:
        self.call("ben", "await-render", layout.RENDER).result["content"] = None
        self.expect()
        self.call("ann", "sync", layout.RENDER)
        self.expect("two-losses")

    def test_a_workstation_that_never_catches_up(self) -> None:
        self.read("cat", self.first, "final-read")
        self.expect("one-order")

    def test_a_conflict_that_does_not_freeze_its_file(self) -> None:
        self.call("cat", "open-conflicted")
        self.expect("one-order")

    def test_a_read_that_goes_back(self) -> None:
        self.read("ben", self.first)
        self.expect("whole-reads")

    def test_a_read_that_goes_back_to_a_file_replaced_in_the_same_batch(self) -> None:
        self.live = False
        self.begin_file(PATH)
        self.live = True
        self.read("cat", self.second)
        self.read("cat", self.commit(self.save("ann", None), "saved", 20))
        self.expect()
        self.read("cat", self.second)
        self.expect("whole-reads")

    def test_a_read_from_before_ones_own_save(self) -> None:
        self.read("ann", self.first, "held-read")
        self.expect("whole-reads")

    def test_a_read_of_someone_elses_uncommitted_save(self) -> None:
        self.read("cat", self.side)
        self.expect("whole-reads")

    def test_a_file_that_goes_missing(self) -> None:
        self.read("ben", None)
        self.expect("whole-reads")

    def test_an_interrupted_unlink_excuses_a_missing_file_only_if_it_was_committed(self) -> None:
        interrupted = self.save("ann", self.second)
        interrupted.arguments["style"], interrupted.ended_s = "unlink", None
        self.read("ben", None)
        self.expect("whole-reads")
        self.commit(interrupted, "deleted", 40)
        self.versions[-1]["content"] = None
        self.expect()

    def test_a_read_that_mixes_two_versions(self) -> None:
        mixed = content.make(self.first, 200)[:100] + content.make(self.second, 200)[100:]
        self.read("cat", content.identify(mixed))
        self.expect("whole-reads")

    def test_an_interrupted_rewrite_that_becomes_the_version(self) -> None:
        self.commit_half(self.save("ann", self.second), "saved", 40)
        self.expect("whole-reads")

    def test_only_the_refill_that_restores_a_file_may_land_in_part(self) -> None:
        base = self.deleted_file()
        self.commit(self.logs["ann", 0][-1], "restored", 42)
        refill = self.save("cat", base)
        refill.arguments["style"] = "unlink"
        self.commit_half(refill, "side", 42)
        self.expect()
        self.versions[-1]["time"] = hub_time(43)
        self.expect("whole-reads")
        self.versions[-1]["time"] = hub_time(42)
        self.commit_half(self.save("ann", base), "saved", 44)
        self.expect("whole-reads")

    def test_a_killed_refill_is_a_partial_side_only_after_a_long_gap(self) -> None:
        refill = self.save("cat", self.first)
        refill.arguments |= {"style": "unlink", "vacant_s": 2.5}
        self.commit_half(refill, "side", 40)
        self.expect()
        refill.arguments["vacant_s"] = 1.9
        self.expect("whole-reads")

    def test_nested_reservations(self) -> None:
        self.reserve("ann", "booked/a", 1, 100)
        self.reserve("ben", "booked/a-old", 2, 100)
        self.reserve("ben", "booked/a", 3, 110)
        self.expect()
        self.reserve("cat", "booked", 4, 115)
        self.expect("exclusive-reservations")

    def test_a_commit_in_someone_elses_reservation(self) -> None:
        self.reserve("ben", "booked", 1, 15)
        self.expect("exclusive-reservations")
        self.call("ben", "release", "booked")
        self.expect()

    def test_only_the_holder_may_choose_a_side(self) -> None:
        self.reserve("ann", "booked", 1, 40)
        self.commit(self.logs["ben", 0][1], "chosen", 45)
        self.expect("exclusive-reservations")
        self.call("ann", "resolve")
        self.expect()

    def test_only_the_holders_save_may_bring_a_content_back(self) -> None:
        self.commit(self.logs["ann", 0][1], "restored", 45)
        self.commit(self.save("cat", self.first), "side", 45)
        self.reserve("cat", "booked", 1, 40)
        self.expect()
        self.logs["cat", 0].pop()
        self.reserve("ann", "booked", 1, 40)
        self.expect("exclusive-reservations")

    def test_a_late_save_that_is_no_conflict(self) -> None:
        self.reserve("ann", "booked", 1, 40)
        self.commit(self.save("ann", self.second), "saved", 51)
        self.expect("exclusive-reservations")

    def test_a_slow_command_extends_only_its_own_scope_while_that_is_held(self) -> None:
        self.reserve("ann", "booked", 1, 40)
        self.commit(self.save("ann", self.second), "saved", 51)
        self.reserve("ann", "booked", 2, 75)
        slow = self.logs["ann", 0][-1]
        slow.started_s, slow.ended_s = 5, 35
        self.expect()
        slow.started_s = 20
        self.expect("exclusive-reservations")
        slow.started_s, slow.path = 5, "elsewhere"
        self.expect("exclusive-reservations")

    def test_a_hub_that_believes_a_wrong_clock(self) -> None:
        self.reserve("ann", "booked", 1, 100)
        self.reserve("ann", "booked", 2, 100 + 86_400)
        self.expect("exclusive-reservations")

    def test_an_unreadable_version(self) -> None:
        self.versions.append(self.versions[-1] | {"version": 4, "content": None, "error": "EIO"})
        self.expect("two-losses")

    def test_a_version_that_is_never_archived(self) -> None:
        self.verification["unarchived"] = 1
        self.expect("two-losses")


class Records(unittest.TestCase):
    def test_a_log_goes_on_after_a_torn_line(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            for _ in range(2):
                log = record.Log(Path(folder), "ann", 0)
                log.begin("save", PATH)
                with log.file as file:
                    file.write('{"id": "ann.0')
            calls = record.load(Path(folder, "ann.0.jsonl"))
        self.assertEqual([c.id for c in calls], ["ann.0.1", "ann.0.2"])
        self.assertFalse(any(call.succeeded for call in calls))

    def test_only_a_whole_content_names_its_save(self) -> None:
        whole = content.make("ann.0.1", 500)
        self.assertEqual(content.identify(whole), "ann.0.1")
        for other in (b"", whole[:-1], whole + b"\0", whole[:-8] + bytes(8)):
            self.assertTrue(content.is_partial(content.identify(other)))
