# H66: after a restore, a lost change of mode undid a newer one

**Found by.** A lead from an earlier check of restores. This is the one way that reproduced it; 3,000 seeded stories with no new work showed no other.

**Seen.** Ann's `chmod 777` was lost. Bob then made the file private. Ann came back, and it was open to all again. Only she was told.

**Cause.** For attributes the last writer wins, and that was whoever reached the hub last.

**Fix.** Once it has lost history, the hub notes when each mode and extended attribute was set. A change that is sent again leaves alone those that were set after its first time.

**Test.** `restored_faults::retimed::h66_*`, which was seen to fail.

**Later.** Two ways were left. A save now counts as setting the attributes in which it differs from what it replaces. And a change that was sent twice counts as new,
unless a returning change of that file shows that it had followed one with no answer. Three more `h66_*` were seen to fail.
An independent tester found that this had changed the shape of a row that builds since 87b3e4c had written, and such a hub then stopped. The new rows have their own key.

Another found that a file which was deleted and made again was not covered. A new file now counts as setting its mode (`h66_and_if_it_was_deleted_*`, seen to fail).

**Left.** A change that was sent twice is not protected if the hub is then restored again, to before it (`known_bug_h66_*`), or if the backup was from before the upgrade, where no trace shows the order. The first restore gave the lost change a new trace,
which follows the newer one. That is also the trace of a change that really came later, and must win (`h66_a_change_that_had_no_answer_*`), so the second restore cannot tell them apart.
Traces would have to record which attributes each change left alone. That was not built.

**Cost.** After a restore, a row for each new file, and each attribute that is set.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
