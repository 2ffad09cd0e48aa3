# E40: one unsent copy kept a full bucket from being purged

**Found by** an independent test of the operator's tools.

**Showed.** The purge waited for the copy, which waited for room. `let-go`, as advised, destroyed the copy. A purge that was already due gave a false reason.

**Cause.** A loan covered its whole project until the copy had committed.

**Fix.** Ten seconds after its last copy, a workstation narrows its loan to the contents that are still unsent. The collector spares their blocks, and the purge goes ahead. Nothing is lent while a purge is under way, so its rounds see all that they must spare. Ordering a purge again names a machine that it waits for.

**Test.** `e40_*`.

**Rejected.** Naming each content at its copy would cost a commit for every frame.

**Later.** An independent test showed that over 1,024 edited copies barred every purge. A loan is now narrowed in pages, and until then bars only the purge of its own project. What has been moved out of that is spared, as in [E4](E4-purge-takes-an-unsent-copy.md).
A copy of a version that waited for room kept its project from being purged. The purge now goes ahead, and rounds read that index from the office, or delete nothing.
A restored hub had lost the loan, and was not told again. A workstation now asks what the hub has in each epoch.

**Ended.** The source's purge still waited for a machine that left within those ten seconds, and a restored hub forgot an absent machine's loan. Both went with the loans: see the rule in [E4](E4-purge-takes-an-unsent-copy.md).

## A workstation that joined after the backup

**Found by** an independent test of release 1. After `hub restore --backup`, a purge deleted the blocks that a later joiner had copied offline.

**Cause.** Holds belong to members, and the restored hub had never heard of it.

**Fix.** Each workstation that the given-up log names holds every version from before the restore (`ledger/src/strangers.rs`). That ends when its data folder has joined again and renewed, or at `admin let-go`.
If the lost history cannot be read, `unknown-workstations` holds in the same way. The roll call knows the same machines, but an admin ends that just to have reservations again, so it was not used.

**Test.** `keeping::pending::e40_a_workstation_of_a_lost_history_*`.

**Cost.** Until then nothing from before the restore expires, and its purges stay pending. After a bucket has gone back, that takes one command.
Any workstation that knows a stranger's id can claim to be its heir, since the hub does not know whose it was.
