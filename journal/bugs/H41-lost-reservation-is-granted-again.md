# H41: after a restore, a scope can be reserved twice (open in part)

**How it shows.** A reservation is granted after the last backup, and the hub is restored. Its holder, and every workstation that heard of it, is away. A colleague is granted the scope.
Both show it as theirs until the first returns, and is told. Its saves are then held or are conflicts; none is overwritten.

**Cause.** Nothing that the hub can reach has a record of the grant.

**Tried.** Refusing every grant for ten minutes after a restore, unless all who have ever sent a change are back. The test then passed, and one that requires such a scope to be granted, and its first holder told, failed.
It was not kept. A holder who is away for longer still meets the bug, and one laptop in a drawer stops all reservations just when people are repairing their work.

**Fix.** A grant is answered once the bucket has the log up to it, or after 3 s. A restore applies that log, and so does an override ([H68](H68-override-strands-backed-up-work.md)).

**Left.** A grant that was made while no store answered, or a hub that goes back without the bucket's log, as with `--backup`. That hub is in the same state whether the grant was made or not.
So it must refuse in both cases until that workstation is back, for up to 90 days, or grant in both.

**Tests.** `backup::later_log::h41_*`, which was seen to fail, and `reservations::known_bug_h41_*`.

**Cost.** `reserve` waits for the bucket, and takes 3 s while no store answers.

**Since [the log is in the bucket](../one-way-to-recover.md).** A restore or an override has every confirmed change. This is left only after `--backup` or `--accept-loss`, or if the bucket goes back too. Tests: `backup::destroyed`, `backup::later_log`.

## Waiting for every workstation

**Fix.** Each recovery notes the workstations that are enrolled (`ledger/src/apply/roll_call.rs`). No new reservation is granted while one of them is left. A workstation's report to the leader says how far it has followed the feed with no gap,
by when it has dropped any lost reservation and told its user. The leader strikes off those that are past the recovery. `admin allow-reservations` strikes off the rest, and revoking one does too. Extensions go on, as refusing them would only end protection.

| Option | Why not |
|---|---|
| Wait only after `--backup` or `--accept-loss` | A restore from an older copy of the bucket looks whole |
| Count any change or attachment as the report | It may still show the lost reservation then, and an idle workstation sends no change |
| Have it report once at each reconnection | A loss can be noted while it stays attached |
| Wait ten minutes | Tried above |

**Tests.** `reservations::h41_*` in the drive's rules, which was the known bug, and `backup::roll_call`. The simulator and the drive's other tests overrule at once, so they go on meeting lost reservations.

**Cost.** After any restore or `--alone`, `reserve` is refused for a second or two, or until the admin's one command if a laptop is away.

**Left.** A machine that both joined and reserved in the lost history is not known, and so not awaited.

## Machines that joined in the lost history

**Found by** an independent test of release 1: after `restore --backup`, a desk was granted what a later laptop held.

**Fix.** The register of the history that is given up now lists its workstations, and the roll call takes in those that it does not know. They stay in it across further restores.
Where that history cannot be read, "nobody joined" and "somebody joined" look alike, so only `admin allow-reservations` ends the wait. That is after `--accept-loss`, and when the first stamp after a recovery says that the bucket is an older copy.

**Left.** An older copy that no surviving store can recognise.

**Test.** `true_end::h41_*`, and the end of `true_end::k5_a_restore_*`.
