# W117: A refused rename to a lock's name still reached the hub

**Found by** chaos in a cut office, and repeated by an independent test of release 1. [The cut office](../cut-office.md) has its
earlier half, for files and folders that are made at a lock's name.

**How it showed.** Two desks renamed a file to `job.lock` as the hub froze. The loser got EEXIST. When the hub woke, its rename
committed, so its file had lost its name and the lock had no holder.

**Cause.** The rename itself was the request. Once it was sent nothing could take it back, and the office could still give the name to another.

**Fix.** The rename waits in the queue until the hub has granted a lease on the name, as stands in for a lock file while the bucket is
away. So at a cut it is either unsent, and can be given up, or has won, and asks nobody.

**Test.** `interleavings::w117_a_refused_rename_*`, a new mode of the seeded turns, and the independent test's script.

**What the seeds found.**

| Seed | Fault |
|---|---|
| 1 | Mine. The rename's wait of a minute ran out while its program was still asking. Each try now begins it again |
| 22 | An older one. A lock that was taken offline by renaming, and then released, was still sent, and conflicted with the next holder's. It now keeps its name until the hub has heard |

**A wrong guess.** The lease first named the rename as its making, as a stand-in does. But the hub refuses a making together with its lease. A desk that
never heard that could win in the office, and lose its rename afterwards. The lease now names itself.

**Tried, on paper.** Winning the name with an empty file shows colleagues a lock without its owner's name, which some programs take for a
stale one. Renaming the file back at the hub would have to undo the loser's later changes too.

**Cost.** One more round trip, and a release. If the program is killed while it waits, its rename goes a minute later.
