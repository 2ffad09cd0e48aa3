"""Doctored records of saves that move a file away, and of their backups."""

from unittest.mock import patch

import layout
from doctored import PATH, DoctoredRecords, hub_time


class SlowSaves(DoctoredRecords):
    def test_a_backup_may_be_committed_before_the_queued_save_that_it_copies(self) -> None:
        self.early_backup()
        self.expect()

    def test_a_save_with_an_early_backup_that_lands_twice_in_its_own_file(self) -> None:
        self.early_backup()
        own = self.earlier_files[-1]["versions"]
        own.append(own[-1] | {"version": len(own) + 1, "kind": "side"})
        self.expect("one-order")

    def test_an_early_backup_that_no_logged_rename_explains(self) -> None:
        _, killed = self.early_backup()
        for doctored in ({"base": self.second}, {"style": "truncate"}):
            with patch.dict(killed.arguments, doctored):
                self.expect("one-order")
        self.path = f"{PATH}.ann.0.99~"
        self.expect("one-order")

    def test_an_early_backup_of_a_save_that_was_queued_on_another_machine(self) -> None:
        _, killed = self.early_backup()
        self.versions[0]["workstation"] = "ben"
        self.expect("one-order")
        self.versions[0]["workstation"], killed.machine = "ann", "ben"
        self.expect("one-order")

    def test_a_slow_refill_that_is_moved_away_and_then_lands_again(self) -> None:
        copied, _ = self.early_backup()
        copied.arguments["style"], copied.ended_s = "unlink", 3
        self.expect("one-order")

    def test_only_a_creation_that_is_a_prompt_refill_may_have_an_early_backup(self) -> None:
        emptying = self.save("ann", self.second)
        emptying.arguments["style"], emptying.ended_s = "rename-away", None
        copied, _ = self.early_backup()
        copied.arguments.update(style="create", base=None)
        copied.started_s, copied.ended_s = emptying.started_s + 0.5, emptying.started_s + 1
        self.expect()
        copied.ended_s = emptying.started_s + 3
        self.expect("one-order")

    def test_a_save_that_is_moved_away_and_then_lands_again_as_a_new_file(self) -> None:
        copied, _ = self.early_backup()
        self.earlier_files[-1]["versions"].pop()
        self.begin_file(PATH)
        self.commit(copied, "saved", 40)
        self.expect("one-order")

    def test_a_late_creation_is_a_side_and_no_version(self) -> None:
        self.begin_file("late/new.dat")
        self.reserve("ann", "late", 1, 0)
        save = self.save("ann", None)
        self.commit(save, "side", 11)
        self.expect()
        self.versions[0]["kind"] = "saved"
        self.expect("exclusive-reservations")
        self.commit(save, "side", 11)
        self.expect("exclusive-reservations", "one-order")

    def test_a_slow_refill_that_removes_an_unread_save(self) -> None:
        self.begin_file(PATH)
        save = self.save("cat", self.first)
        self.commit(save, "saved", 40)
        save.result["removed_bytes"] = 100
        self.expect()
        save.result["removed_bytes"] = 101
        self.expect("one-order")

    def test_a_slow_refill_from_a_side_may_remove_only_its_authors_own_save(self) -> None:
        for author, verdict in (("ann", ()), ("cat", ("one-order",))):
            self.setUp()
            side = self.save(author, self.second)
            side.arguments["size"] = 200
            self.commit(side, "side", 35)
            self.begin_file(PATH)
            refill = self.save(author, side.id)
            refill.result["removed_bytes"] = 100
            self.commit(refill, "saved", 40)
            self.expect(*verdict)

    def test_a_save_that_follows_its_file_into_a_slow_saves_backup(self) -> None:
        refill = self.save("cat", self.first)
        refill.arguments["style"] = "rename-away"
        self.path = f"{PATH}.{refill.id}~"
        self.begin_file(PATH)
        self.commit(refill, "saved", 15)
        self.expect("one-order")
        self.versions.clear()
        self.commit(self.logs["ann", 0][1], "restored", 35)
        self.commit(refill, "side", 35)
        self.expect()

    def test_a_later_save_that_lands_in_a_slow_saves_backup(self) -> None:
        refill = self.save("cat", self.second)
        refill.arguments["style"] = "rename-away"
        self.commit(self.save("dan", None), "side", 40)
        self.path = f"{PATH}.{refill.id}~"
        self.begin_file(PATH)
        self.commit(refill, "saved", 41)
        self.expect()
        self.versions[-1]["time"] = hub_time(39)
        self.expect("one-order")

    def test_an_unread_save_is_a_side_when_a_slow_save_meets_a_new_file(self) -> None:
        self.created_during_a_slow_save()
        self.expect("one-order")
        self.commit(self.logs["ann", 0][1], "side", 41)
        self.expect()

    def test_only_that_slow_save_may_bring_it_back_and_only_the_last_content(self) -> None:
        refill = self.created_during_a_slow_save()
        self.commit(self.logs["ann", 0][1], "side", 42)
        self.expect("one-order")
        self.versions[-1]["time"] = hub_time(41)
        for doctored in ({"base": self.second}, {"style": "truncate"}):
            with patch.dict(refill.arguments, doctored):
                self.expect("one-order")
        self.commit(self.logs["ann", 0][0], "side", 41)
        self.expect("one-order")

    def test_a_side_with_a_backup_is_not_taken_for_one_brought_back(self) -> None:
        copied, _ = self.early_backup()
        self.versions[0]["time"] = hub_time(40)
        self.earlier_files[-1]["versions"][-1]["kind"] = "side"
        other = self.save("cat", self.first)
        other.arguments["style"] = "unlink"
        self.commit(other, "side", 40)
        self.earlier_files[-1]["versions"].append(self.versions.pop() | {"version": 5})
        self.read("dan", copied.id)
        self.expect("whole-reads")

    def test_an_unread_save_that_its_successor_replaced_may_stay_in_the_backup(self) -> None:
        self.created_during_a_slow_save()
        self.logs["dan", 0][0].arguments["base"] = self.second
        self.expect()

    def test_only_its_own_disks_save_may_stay_unread_in_a_backup(self) -> None:
        refill = self.created_during_a_slow_save()
        refill.machine = self.versions[-1]["workstation"] = "ann"
        self.expect()
        refill.disk = 1
        self.expect("one-order")

    def test_a_save_that_lands_again_ahead_of_a_slow_save(self) -> None:
        refill = self.created_during_a_slow_save()
        self.versions.pop()
        self.commit(self.logs["ann", 0][1], "side", 41)
        self.commit(refill, "side", 41)
        self.expect("one-order")

    def test_a_queued_save_that_lands_in_a_backup_still_does_not_go_back(self) -> None:
        self.begin_file(layout.SLOW[0])
        winner = self.commit(self.save("dan", None), "saved", 40)
        name = self.versions
        self.begin_file(self.path)
        base = self.commit(self.save("cat", None), "saved", 41)
        queued = self.save("ann", base)
        self.commit(queued, "saved", 42)
        self.call("ann", "read", self.path).result["content"] = winner
        self.expect("whole-reads")
        refill = self.save("cat", base)
        refill.arguments["style"] = "unlink"
        self.earlier_files[-1], self.versions = self.history(), name
        self.commit(refill, "side", 43)
        self.commit(queued, "side", 43)
        self.expect("whole-reads")
        for machine, found in (("ann", [base]), ("ben", [queued.id, winner])):
            with patch.dict(self.logs, {(machine, 0): self.logs[machine, 0][:-1]}):
                for each in found:
                    self.call(machine, "read", self.path).result["content"] = each
                self.expect("whole-reads")

    def test_a_restored_content_does_not_make_its_first_file_a_copy(self) -> None:
        self.begin_file(f"{layout.SLOW[0]}.ben.0.9~")
        created = self.save("ann", None)
        self.commit(created, "saved", 40)
        self.begin_file(layout.SLOW[0])
        self.commit(created, "restored", 40)
        self.expect()

    def test_a_late_creation_goes_to_the_trash_only_by_a_resolve(self) -> None:
        self.begin_file(layout.BOOKED[1])
        self.commit(self.save("ann", None), "side", 40)
        self.commit(self.call("ben", "read"), "deleted", 41)
        self.logs["ben", 0].pop()
        self.versions[-1]["content"] = None
        self.resolve("ann")
        self.resolve("ben", "mine")
        self.expect("one-order")
        self.open_sides = [{"content": self.side}]
        self.expect("one-order")
        self.open_sides = [self.versions[0]]
        self.expect()
        self.open_sides = []
        self.resolve("ben")
        self.expect()
        self.versions[0]["kind"] = "saved"
        self.expect("one-order")

    def test_a_deleted_backup_returns_to_its_name_only_with_a_colleagues_save(self) -> None:
        slow = self.save("ben", self.second)
        slow.arguments["style"], slow.ended_s = "rename-away", 3
        slow.result["removed_bytes"] = 100
        self.commit(slow, "deleted", 40)
        deletion = self.versions[-1]
        deletion["content"] = None
        self.commit(self.save("cat", self.second), "saved", 41)
        revival = self.versions[-1]
        self.commit(slow, "side", 42)
        self.expect()
        for target, doctored in (
            (deletion, {"kind": "side"}),
            (revival, {"workstation": "ben"}),
            (slow.result, {"removed_bytes": 101}),
            (vars(slow), {"error": "EIO"}),
        ):
            with patch.dict(target, doctored):
                self.expect("one-order")

    def test_a_slow_rename_deletes_only_if_it_leaves_its_authors_copy(self) -> None:
        slow = self.save("ben", self.second)
        slow.arguments["style"], slow.error = "rename-away", "EEXIST"
        self.commit(slow, "side", 40)
        self.versions[-1]["content"] = None
        self.expect("one-order")
        self.begin_file(f"{PATH}.{slow.id}~")
        self.commit(slow, "saved", 40)
        copy = self.versions[-1]
        copy["content"] = self.second
        self.expect()
        for target, doctored in ((copy, {"workstation": "cat"}), (vars(slow), {"error": "EBUSY"})):
            with patch.dict(target, doctored):
                self.expect("one-order")

    def test_a_slow_renames_copy_may_be_missing_only_if_that_disk_was_lost(self) -> None:
        slow = self.save("ben", self.second)
        slow.arguments["style"], slow.error = "rename-away", "EEXIST"
        self.commit(slow, "side", 40)
        self.versions[-1]["content"] = None
        self.call("ann", "sync", disk=1)
        self.expect("one-order")
        self.call("ben", "sync", disk=1)
        self.expect()
        with patch.dict(slow.arguments, {"style": "truncate"}):
            self.expect("one-order")

    def test_a_deleted_backup_is_a_side_only_of_the_save_that_next_fills_its_name(self) -> None:
        slow = self.save("ben", self.second)
        slow.arguments["style"], slow.ended_s = "rename-away", 3
        self.path = f"{PATH}.{slow.id}~"
        self.commit(slow, "deleted", 40)
        deletion = self.versions[-1]
        self.begin_file(PATH)
        self.commit(self.save("cat", None), "saved", 41)
        self.commit(slow, "side", 41)
        self.commit(slow, "side", 42)
        creation, side, refill = self.versions
        deletion["content"] = side["content"] = None
        self.expect()
        for target, doctored in (
            (deletion, {"time": hub_time(43)}),
            (deletion, {"workstation": "ann"}),
            (creation, {"workstation": "ben"}),
            (creation, {"time": hub_time(40)}),
        ):
            with patch.dict(target, doctored):
                self.expect("one-order")
        with patch.dict(side, content=slow.id), patch.dict(refill, content=None):
            self.expect("one-order")
        outdated = creation | {"version": 3, "kind": "side"}
        self.versions.insert(2, outdated)
        creation |= {"kind": "restored", "workstation": "ann", "content": self.second}
        refill["version"] = 4
        self.expect()
        for doctored in ({"workstation": "ben"}, {"time": hub_time(42)}):
            with patch.dict(outdated, doctored):
                self.expect("one-order")
