# H68: an override lost work that a backup had, and then that backup

**Found by.** An independent tester of operations.

**Seen.** A replica that was 11,000 saves behind went on alone. Their workstation had forgotten the first thousand, since a backup covered them, so they never came back.
Two minutes later the new generation's backups had pushed that backup out. A lone replica that was started on an old disk did the same.

**Cause.** Neither looked at the bucket. And backups were kept by their numbers, whatever history they were of.

**Fix.** `override --alone` first takes the bucket's newest backup and log, if they go further in this replica's own history and it is still a member there. If it cannot look, it says so.
A lone voter does likewise at every start, within its own generation, and is then like a disk that went back less far.
The last backup of a history that the hub has lost is kept for a week.

**Tests.** `backup::later_log::h42_an_override_*` and `h42_a_grant_*`, and `backup::gone_back::h68_*`. All were seen to fail.

**Found again** by the tester of this fix. A replica that had set its files aside took nothing, as the bucket was compared with its new, empty log. It now takes them back first.
And a second lost history of one generation passed for more of the first, whose last backup then went (`h68_*` in `shelf.rs`).
The fix had also opened a hole. A lone replica that had forked, and died before its next flush, gave up that fork's commits for the bucket's history, since only its flushed state was compared. Now its whole log is.
The week now runs from the loss too.

**With no store at the start.** A lone replica also compares itself with the bucket when a store first answers, before it writes there. If the bucket goes further, and nothing
has been confirmed since they parted, it restarts, drops its own routine entries and takes the bucket's history (`replica/unconfirmed.rs`). The first machine that had seen more
keeps workstations out until then. `gone_back::h68_so_it_does_if_it_starts_before_any_store` was the expected failure before.

An independent tester found two faults in that. The start after the restart kept its short limits, so with a slow bucket it took nothing. It now waits as an override does (`h68_a_lone_replica_waits_*`, seen to fail).
And one unreadable record of the log stopped backups on any hub. Only a lone replica reads those now, and [H81](H81-unreadable-record-stops-backups.md) covers the rest.

If the store has dropped out again at that start, the replica compares once more when it is back. Only the tester's script shows that.

**Left.** If the bucket fails while the backup itself is being read, that is not tried again; nothing was tried for that. The replica may have confirmed something meanwhile: an admin's command, or a change from a workstation that had seen no more than its disk. Or an admin overrode it with no store, and was warned.
A workstation that has forgotten changes then says so, and an admin has a week to restore that backup (`known_bug_h68_*`, with a wiped workstation in place of one that has forgotten).
Two histories then each have confirmed changes that nobody else need remember, and taking either loses the other's. Taking the bucket's regardless is what the earlier fix did by mistake, as told above.
Until a store answers, such a replica cannot tell its disk from a current one. So only refusing every command after every restart with no store would close it, and replacing a lost store needs the hub.

**Cost.** A lone replica starts a second later if no store answers, and up to five if the bucket hangs. An override waits longer. If the bucket is further on, either takes as long as a restore.
One that finds it later restarts once. One more backup is kept after each loss.

**Since [the log is in the bucket](../one-way-to-recover.md).** Closed. A disk that has gone back confirms nothing until it has taken the bucket's log. Tests: `backup::gone_back`.
