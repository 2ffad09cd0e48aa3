# Y22: a restart gives a lock a second holder

An independent test of release 1 found it.

**How it showed.** A lock lapsed 20 seconds after a restart if its file was uploading, or passed on before the saves that were made under it. One that a colleague had used in a crash's gap was taken back untold.
With 32,000 locks a restart outlasted their leases.

**Cause.** The successor knew no lease and no pending release. It asked for each lock anew, once, and passed over every lock for each answer.

**Fix.** Leases, releases and debts are [handed over](../handover.md), and renewed at once. If the first renewal finds a lease gone, its handles give EIO and their user is told. Holders are indexed by file.

**Test.** `restarting::handover::y22_*`.

**Cost.** A release that was queued can no longer be taken back, so a program that locks that file again just after a restart waits for the saves beside it.

**A wrong guess.** A release from the new process seemed enough. The hub ignores it, as it cannot tell it from a late one.
