# W52: two workstations both won a lock's name by renaming to it

**How it showed.** Both run `mv -T mine job.lock` on a folder, and both succeed. So did `RENAME_NOREPLACE` of a file, which ended in a conflict.

**Found by.** An independent tester of the promises.

**Cause.** Only creations at a lock's name waited for the hub.

**Fix.** Such a rename returns when the hub has decided it, with EEXIST if it lost. A file goes as an exclusive save, which the hub refuses instead of making a conflict.

**Test.** `lock_waits::w52_*`. The race was seen to fail before.

**Cost.** The rename waits for the store to have what it moves, and fails with EBUSY after ten seconds of that. A file that is renamed so leaves its history
in the trash at its old name; `mv` tries `RENAME_NOREPLACE` first. The loser of a race between folders also gets a notice.

**An unsaved file.** One that was renamed before its first save had no version to send, so both succeeded. The mount now saves it first, as `fsync` would. Claiming the name
with an empty file would show colleagues a lock with no owner in it. `w52_one_workstation_wins_a_locks_name_with_a_file_that_is_unsaved` failed before.
