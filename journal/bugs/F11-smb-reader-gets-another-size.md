# F11: an SMB reader gets one version's bytes at another's size

**Found by** an independent test of the gateway.

**Showed.** While one program of a client replaces a file, another's older handle has the old bytes and the new length.

**Cause.** Both handles are one process's, on one inode, and FUSE names no handle for `fstat`.

**Fix.** While one of Samba's processes has both, the mount reads the descriptor of its `fstat` from `/proc`, and answers for that handle.

**Test.** `smb::clients::f11_*`, which failed before.

**Left at first.** A mount that may not inspect Samba still gave the draft's size.

**Second fix.** Such a mount refuses that Samba: at its entry into the share, at every open, and at every change of a name or a stream. `rushes status` says why.
The check is a read of `/proc/PID/syscall`, which is the file that the first fix needs. The look at `cwd` that marks other programs as hidden asks for less, and passes under Yama.
A check at the mount's start was not enough: `--allow-other` has one, and a security module can still hide one process.

**Test.** `smb::clients::f11_o162_*`. Before, all six calls were allowed.

**Cost.** One read of `/proc` for each of those calls by Samba.
