# F11: an SMB reader gets one version's bytes at another's size

**Found by** an independent test of the gateway.

**Showed.** While one program of a client replaces a file, another's older handle has the old bytes and the new length.

**Cause.** Both handles are one process's, on one inode, and FUSE names no handle for `fstat`.

**Fix.** While one of Samba's processes has both, the mount reads the descriptor of its `fstat` from `/proc`, and answers for that handle.

**Test.** `smb::clients::f11_*`, which failed before.

**Left.** A mount that may not inspect Samba, as one that is not root beside a Samba of your own, still gives the draft's size.
