# H65: a reservation held a lost change from before the upgrade, and all behind it

**Found by.** An independent tester of operations.

**Seen.** Bob saved under 87b3e4c. After the upgrade Ann reserved that folder for 30 days, and a backup from before was restored. Her reservation came back first, and held his save for its
whole term. So were his later changes from before the upgrade, in any folder, and his new work on those files.

**Cause.** Only a sealed trace showed that a change had been decided, and so had come before the lost history's reservations.

**Fix.** The workstation says that the change is an earlier release's. A hub that has gone back to before the upgrade ([H64](H64-changes-after-an-upgrade-do-not-wait.md)) takes its word.

**Test.** `restored_faults::earlier::h65_*`, which was seen to fail. It also checks that no other hub does.

**Later.** A second restore, from a backup made since, held the save as before. The hub now goes on counting as one that has gone back to before the upgrade, until an admin gives up.
`h65_*_after_a_second_restore` was seen to fail.

**Cost.** Nothing proves the claim. After such a restore, and after each later one until `admin give-up`, an altered workstation could pass the reservations that were granted before it.
