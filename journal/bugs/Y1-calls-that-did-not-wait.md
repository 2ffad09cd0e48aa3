# Y1: calls that confirmed a change without waiting for the hub

**Found by** independent tests of release 1.

**Showed.** On an ephemeral node whose hub was stopped, SQLite's COMMIT, `sync FILE`, `rm DONE && sync .`, `mknod`, `rmdir` and two kinds of `close` succeeded. The work went with the node's disk.
A rename to another project did not wait for other nodes to see it.

**Cause and fix.** [Each request now waits in one place](../waiting-in-one-place.md). Besides, a waiting machine counts all of a closing program's descriptors, and saves a new empty file even if it cannot judge the `close`.

**Test.** `ephemeral::y1_w120_*`.

**Left.** A shell does not look at the error of a `close`, and an exit cannot. In an outage of over 30 s such a task still exits 0, so a script must end with `sync FILE`.
