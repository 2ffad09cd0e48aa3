# W76: a lost SMB client's half became the version if it had a byte-range lock (partly fixed)

**How it showed.** A client emptied a file, locked a byte, wrote half, and lost its connection. The half was the version, and nobody was told. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** Samba unlocks before it closes, and an unlock saves. Only the `close` looked for [a lost client](W13-lost-smb-connection.md).

**Fix.** Samba's unlock of a file that it is replacing looks for the same signs, and then cuts the replacement short first.

**Tried first.** Only leaving out the unlock's save passed a new test, but not the tester's script. That locks a byte of SQLite's, whose unlock saves by another way.

**Test.** `smb::w76_*`, which failed before.

**Left** (`known_bug_w76_*`). In [W60](W60-smb-client-comes-back-as-a-new-one.md)'s case there is no sign until after the `close`, and the unlock has sent the half by then. The last save stays in history.

**Tried for that.** Samba's unlock left a replacement to its `close`. A real client that came back as a new one then left the last save. But one that merely locked, replaced and unlocked passed the lock on
without its save: the next holder read the old file, and it conflicted. That needs no fault, so it was not kept. Having both the save and the release wait for Samba's answer to the client might serve both. That was not built.

**Cost.** Each such unlock reads the kernel's table of connections.
