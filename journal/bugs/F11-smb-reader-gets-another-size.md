# F11: an SMB reader gets one version's bytes at another's size

**Found by** an independent test of the gateway.

**Showed.** While one program of a client replaces a file, another's older handle has the old bytes and the new length.

**Cause.** Both handles are one process's, on one inode, and FUSE names no handle for `fstat`.

**Open.** Letting that reader read the draft was rejected on paper: one that took its size at the open, and is right today, would get parts of two versions. `smb::clients::known_bug_f11_*` shows it.
