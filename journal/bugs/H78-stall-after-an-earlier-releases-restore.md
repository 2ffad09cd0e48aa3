# H78: a save stalls if it was built on a restore from before the upgrade

**Found by.** An independent tester of the fix for H64. The build before that fix does it too.

**Seen.** In a seeded load, three people worked under 87b3e4c, upgraded and worked on. A backup from before the upgrade was restored, and a save then waited with every workstation present.

**Cause.** Traced in that load (seed 7002): one workstation had run `rushes restore`, and another had appended to the result. 87b3e4c remembered saves, but not commands, so nobody can send that
restore again. The save waits for its base for `resend-wait-seconds`, as do its workstation's later changes from before the upgrade. It is then a conflict, and its author is told.

**The restore itself** cannot be brought back: its only record was in the history that was lost.

**Tried.** Ending the wait once the hub has an operation with a later id from the same run of a workstation. `known_bug_h78_*` then passed. But a save gets its id when its file is opened, so ids are not in the hub's order:
a save on top of a long export was let go before that export (`h78_a_save_is_waited_for_*`). That trades a bounded wait for changes out of order, and was not kept.

**Tests.** `restored_faults::earlier::known_bug_h78_*`. `h78_*_is_kept_in_the_end` shows how it ends. `rushes admin give-up` ends the wait at once.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
