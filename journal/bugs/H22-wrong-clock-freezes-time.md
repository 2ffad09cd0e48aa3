# H22: one wrong reading of the clock froze the hub's time

**How it showed.** A lone replica took one commit with its clock a month ahead. After the correction, reservations and locks did not
end, and new invitations had already expired.

**Cause.** Log time never decreased, so it stood still until the clocks reached it.

**Fix.** When log time is over a minute ahead of the voters' clocks, and most of the stores and workstations that are reporting agree
with those clocks, the leader logs `TurnTimeBack`. Locks' leases are cut to their usual length. A restore to a time searches a
history from its newest version, as that may no longer be sorted. Versions keep their wrong dates, and a reservation granted under
the wrong clock ends at the time that it shows, unless it is released or broken. Backups record their
generation's rank, so a restore outranks an override that was made under the wrong clock.

**Test.** `hub_faults::clocks::log_time_comes_back_once_a_clock_that_was_ahead_is_corrected`, and the ledger's `time::` tests.

**Tried.** Two rules were rejected on paper. A large step forward cannot be refused, as a hub that was off for a month takes one.
Correcting only on a timer let a reservation in first, which then lasted a month; commands now wait up to 3 s for the correction.
Following the replica's clock alone would send time to 1970 on a machine that boots without one.

**Cost.** A restore to a time reads every version that is later than that time. A command in the log, and a field in reports.

**Later.** One slow clock could turn time back, and so revive expired invitations: a store on the hub's own computer was a majority of the
witnesses while it alone had reported, and with a voter away the slower of two clocks was the voters' time. Now a majority of the voters must
agree, the leader waits 1.5 s for reports, and one must be a workstation's if the studio has any (the `l7_*` unit tests).

## Reservations ended early, or late

**How it showed.** A lone replica's clock jumped a month ahead, and every reservation ended. With its clock behind, none did.

**Cause.** A lone voter's clock is the majority.

**Fix.** While anything is reserved, a lone voter's log time runs by its steady clock (`replica/pace.rs`). It jumps only to a time that both its own clock and most reporting
workstations' have reached; if its own is behind the log, the stores' stand in. After a start, changes wait up to 5 s for those reports. A restore or an override leaves log time alone too.

**Tests.** `hub_faults::clocks::h22_*`. The first version let an invitation outlive its term while log time waited, so a join also checks the clock (`an_invitation_expires_*`).

**Cost.** With anything reserved, a lone replica's first commit after a start takes about 1.5 s. If most workstations' clocks are then behind, or none is there, log time lags by as long as the hub was idle or off.

**A race at the start.** The audit's drill `a_lone_replica_runs_ahead` ended a reservation 27 s early, in four runs of four on a loaded machine. A lone replica that was killed asked for the time before it had applied its log again,
saw nothing reserved, and believed its clock. It now keeps to its steady clock until it has caught up. Tests: that drill, and `timing::h22_*` beside the replica.
