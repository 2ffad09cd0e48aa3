# W13: An SMB client that dropped in mid-save published half a file

**How it showed.** The half, or an empty file, became everyone's version, and nobody was told.

**Cause.** Samba closes a lost client's files as if it had finished.

**Fix.** At a `close` by `smbd`, the mount looks whether that process still has an established TCP connection. Without
one, the writer is cut short, as by a kill.

**Test.** `smb::w13_*`.

**Cost.** Each such `close` reads the kernel's table of connections. The mount must run as root to see `smbd`'s
descriptors.
