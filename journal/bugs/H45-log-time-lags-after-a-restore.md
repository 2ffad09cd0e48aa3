# H45: files that had come back were said to have gone back in time

It came with the fix for [H22](H22-wrong-clock-freezes-time.md).

**Found by.** The tests of the manual's recoveries.

**How it showed.** On an idle machine, `every_replica_is_gone` and `the_only_replicas_disk_went_back` ended with "may have gone back in time" for every file that had been sent again. The contents were right.

**Cause.** With anything reserved, a lone replica's log time goes on from the backup's until workstations have seconded its clock. A lag of under a second was not waited for, nor made up.
A change that is sent again counts no later than log time, so it got an earlier stamp than workstations had seen. The same happened with a longer lag, if no workstation's clock was heard or most were slow.

**Fix.** A lag too short to wait for is made up at once. A change that is sent again brings log time up to its sealed time, as far as the replica's own clock agrees (`replica/pace.rs`).

**Tests.** `replica::tests::timing::h45_*`. Real processes that were rolled back within half a second raised the alarm four times in five before the fix, and in none of five after it.

**Under a slow clock.** If the restored hub's own clock was behind the lost changes, the alarm was still raised. The hub no longer goes by their old times:
a file is back once the change that was seen has been decided again, and its content has taken effect ([H48](H48-reads-go-back-after-a-restore.md)). `restored_faults::seen::h45_*` was seen to fail.
Letting changes count later than log time was rejected, since the next new version would be dated before them.

**Cost.** A lone replica follows a jump of its clock of up to a second with no witness.
