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
