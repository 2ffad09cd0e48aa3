# H65: a reservation held a lost change from before the upgrade, and all behind it

**Found by.** An independent tester of operations.

**Seen.** Bob saved under 87b3e4c. After the upgrade Ann reserved that folder for 30 days, and a backup from before was restored. Her reservation came back first, and held his save for its
whole term. So were his later changes from before the upgrade, in any folder, and his new work on those files.

**Cause.** Only a sealed trace showed that a change had been decided, and so had come before the lost history's reservations.

**Fix.** The workstation says that the change is an earlier release's. A hub that has gone back to before the upgrade ([H64](H64-changes-after-an-upgrade-do-not-wait.md)) takes its word.

**Test.** `restored_faults::earlier::h65_*`, which was seen to fail. It also checks that no other hub does.

**Limit.** If the hub is lost again before Bob is back, and restored from a backup made since, his save is held as before (`known_bug_h65_*`).

**Cost.** Nothing proves the claim. After such a restore, an altered workstation could pass the reservations that were granted before it.
