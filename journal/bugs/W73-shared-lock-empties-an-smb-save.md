# W73: while a colleague held a lock, a save over SMB emptied the file

**How it showed.** Bob read a file under `flock -s`. Ann saved it through the gateway. Her open emptied it, every write was refused, and the empty file became the version. 87b3e4c saved it.

**Found by.** An independent tester of real clients.

**Cause.** Samba asks `F_GETLK` before each read and write. Since [W22](W22-deadlocks-and-getlk.md) that reported a colleague's lock, as covering the file. Samba refuses such a write itself, so the mount saw only an emptying and a `close`.

**Fix.** Samba is told only of the locks on its own machine, as before. A lock that its client asks for is still refused, and the base check guards the save.

**Test.** `smb::w73_*`, which failed before.

**Limit.** An `fcntl` lock on the gateway itself still has Samba refuse the writes, as on a local disk.
