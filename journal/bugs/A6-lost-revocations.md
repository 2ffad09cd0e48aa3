# A6: a restore let a revoked machine back in

**Showed as** a revoked workstation listing and deleting files after `hub restore`. Withdrawn rights came back too.

**Cause.** Only the hub's log held revocations and rights for good.

**First fix.** Every node keeps each revocation with the hub's proof, and shows a restored hub those that it lacks. That left the time
until the first of them arrived, and all rights. A restore or an override also withdraws every invitation.

**Fix.** The bucket has a *register*: who is revoked, and what each user may do, at a log position. The replica that takes a
revocation or a change of rights writes it before it answers, and the leader whenever members or rights change (`hub/src/backup/registers.rs`).
A register whose position is not in the hub's history is heeded once, and can only take away (`ledger/src/apply/registers.rs`).
`hub restore` heeds them before the hub first starts. After an override, or a loss that the hub notices by itself, it serves no
workstation until it has read them through a store, or an admin gives up.

**Tests.** `backup::returning::a6_*` and `shut_out::a6_*` in the studio's, and `registers::a6_*` in the ledger's rules.

**Rejected.** Believing a workstation's bare list, which would let any revoke any other. Giving back the lost grants too: the
register of a fork would then be a way in.

**Left.** A revocation that was made while no store answered, on a hub that was then lost, is only on the workstations
that heard it. Waiting for all of those would let one dead laptop stop the studio. The command says so when it happens, and those workstations still bring it.
Refusing to revoke until a store is back would leave a stolen laptop in for certain. `shut_out::known_bug_a6_*` shows it.

**Why no fix exists.** If no surviving disk that the restored hub can reach has the revocation, that hub sees exactly what it would had there been none, and then it must serve the machine (P85).
So a revocation lasts only if a survivor holds it. It is already given to every machine in reach and to the bucket, and the leader goes on trying. What remains is when to say that it is done: the command
cannot wait for a store without end, so it revokes at once and says that no store has it. Sending [the log](H43-backups-take-over-a-minute.md) does not help, as that needs the same store.

**Costs.** `admin revoke`, `grant` and `user` wait for the bucket, 3 s at most. An overridden hub needs a store before workstations
can work. A user's lost saves are held if their access was withdrawn in the lost stretch.

**Reviewed** by someone who did not write the argument. It holds: with no surviving copy there is nothing to recover from. But it leans on the admin being told, and on the bucket keeping what it was given,
and both had gaps. The console did not warn ([A29](A29-console-silent-on-an-unrecorded-revocation.md)), and a copy of the bucket kept an outdated register ([A27](A27-register-outdated-in-a-copy.md)). Both are fixed.

**Challenged again,** by a model that did not write the argument. With the bucket as witness of the hub's log, a revocation is confirmed only once the bucket has it, so the gap is left only if the bucket is away and every replica's disk is then lost. The witness cannot close that: it is the same bucket. Could a restored hub serve nobody until an admin has approved each machine again? That makes the admin's memory the surviving copy, which the warning already does, and stops a whole studio at every restore. It holds.

**As a limit.** `admin revoke` now exits non-zero in this case, so the revocation was never confirmed. `shut_out::limit_a6_*` shows that the bucket and the other disks are the same before and after it.
