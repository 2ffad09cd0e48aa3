# H145: locks alone used up a full bucket's reserves

**Found by** an independent test of the core.

**Showed.** Sixteen programs that only took locks emptied every reserve in 15 minutes. No deletion could commit after that, so nothing could be purged.

**Cause.** The fix for H141 let leases into the log at any fullness, and all that is in the log must reach the bucket before a later deletion.

**Fix.** At a full bucket leases earn a segment only by piling up. Once it is down to its room for deletions they get a ration, which every replica counts. After that no lock is granted or renewed.
Holders then get 20 s to renew theirs before any is granted, so no lock gets a second holder.

**Test.** `purging::full::h145_*`.

**Cost.** After some thousands of locks, new ones fail or wait until 20 s after there is room. A hub that is restored from a full bucket may not know of recent locks.

**The control.** On a full ext4 `flock` still succeeds, so that cost is not a limit that a local disk shares.
