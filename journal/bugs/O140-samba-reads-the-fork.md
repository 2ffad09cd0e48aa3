# O140: Samba's own read of a resource fork counted as a load

**Found by** an independent test of the gateway.

**Showed.** A stale save of a fork of 20 KB replaced a colleague's, with no conflict or notice.

**Cause.** `strace` shows that Samba reads `._NAME` from its first byte, up to 64 KiB, whenever it looks at the file. A client's reads start after the header of 82 bytes.

**Fix.** Samba's reads of such a file from its first byte count for nothing (`Load::as_programs`).

**Test.** `smb::clients::o140_*`.

**Cost.** A client that opens `._NAME` by that name does not load it by its first read.

**Left.** A fork is judged apart from its file. If a colleague changed only the data, a stale save's data conflicts and its fork commits: `known_bug_o140_*`. No fix was tried.
