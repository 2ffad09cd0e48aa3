# W76: a lost SMB client's half became the version if it had a byte-range lock

**How it showed.** A client emptied a file, locked a byte, wrote half, and lost its connection. The half was the version, and nobody was told. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** Samba unlocks before it closes, and an unlock saves. Only the `close` looked for [a lost client](W13-lost-smb-connection.md).

**Fix.** Samba's unlock of a file that it is replacing looks for the same signs, and then cuts the replacement short first.

**Tried first.** Only leaving out the unlock's save passed a new test, but not the tester's script. That locks a byte of SQLite's, whose unlock saves by another way.

**Test.** `smb::w76_*`, which failed before.

**Left at first.** In [W60](W60-smb-client-comes-back-as-a-new-one.md)'s case there is no sign until after the `close`, and the unlock has sent the half by then. The last save stays in history.

**Tried for that.** Samba's unlock left a replacement to its `close`. A real client that came back as a new one then left the last save. But one that merely locked, replaced and unlocked passed the lock on
without its save: the next holder read the old file, and it conflicted. That needs no fault, so it was not kept.

**Second fix.** The unlock of a replacement returns at once, and is carried out, with its save, when Samba has answered its client. If it leaves the share instead, the release ends the lock. Until then
any new lock or question about locks on that file waits, so Samba's next request cannot overtake it. A `close` that is in doubt leaves its locks to the release too.
A provisional save at the unlock was considered, for durability. Local readers would then see the half, or wait for it, and Samba's own `fstat` before the `close` would be one of them.
[A later fix](U16-smb-unlock-is-not-on-disk.md) keeps the bytes on the disk without showing them. The tests play Samba's calls.

With a real `smbd` and the `smbprotocol` client holding two locks, `close-share` published the half in both runs on 01544c6b, and in neither afterwards. A dropped connection, an unlock and a relock behaved as before.

**Cost.** Each such unlock reads the kernel's table of connections.
