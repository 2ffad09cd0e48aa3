# W96: a mount or a gateway could not start on a full disk

**Found by** an independent test of the clients.

**Showed.** After a clean stop, with no block free, the start failed until someone made room.

**Cause.** Closing the queue deleted `queue.db-wal` with its share of the reserve. The gateway wrote Samba's settings at every start.

**Fix.** The queue keeps that file when it closes. The gateway replaces a file only if it differs.

**Test.** `w96_*` in the workstation's journal, which failed before. The gateway's part has no test of its own.
