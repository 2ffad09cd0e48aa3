# W47: two SMB accounts on one connection overwrote each other

**How it showed.** Ann loaded a file, Bob loaded and saved it, and Ann saved: Bob's edit was replaced with no conflict. Both used one TCP connection, as on a terminal server.

**Found by.** An independent tester of real programs.

**Cause.** One `smbd` serves a connection, and changes its user for each request. A process's base comes before its user's, so they shared one.

**Fix.** The mount presents an `smbd` to the drive as one process for each user.

**Test.** `smb::w47_*`, which failed before.

**Cost.** Two people on one connection can no longer have a file open to write at once, as is so for two connections.
