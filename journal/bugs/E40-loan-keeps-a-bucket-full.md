# E40: one unsent copy kept a full bucket from being purged

**Found by** an independent test of the operator's tools.

**Showed.** The purge waited for the copy, which waited for room. `let-go`, as advised, destroyed the copy. A purge that was already due gave a false reason.

**Cause.** A loan covered its whole project until the copy had committed.

**Fix.** Ten seconds after its last copy, a workstation narrows its loan to the contents that are still unsent. The collector spares their blocks, and the purge goes ahead. Nothing is lent while a purge is under way, so its rounds see all that they must spare. Ordering a purge again names a machine that it waits for.

**Test.** `e40_*`.

**Rejected.** Naming each content at its copy would cost a commit for every frame.

**Left.** A purge still waits for a machine that left within those ten seconds, or has over 1,024 such copies unsent. It also waits for a copy of one of the project's versions that is not archived, since the collector cannot list those blocks; on a full bucket that wait does not end by itself. Nor can it list the blocks under an index that the bucket has lost, and it does not spare those.

An independent test showed that over 1,024 edited copies on a full bucket now bar the purge of unrelated projects too. The fix stays, since E38 destroyed work. Narrowing in pages would end that.
