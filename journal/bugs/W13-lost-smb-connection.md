# W13: An SMB client that dropped in mid-save published half a file

**How it showed.** The half, or an empty file, became everyone's version, and nobody was told.

**Cause.** Samba closes a lost client's files as if it had finished.

**Fix.** At a `close` by `smbd`, the mount looks whether that process still has an established TCP connection. Without
one, the writer is cut short, as by a kill.

A mount that does not run as root cannot see `smbd`'s descriptors. But Samba tidies up as root, and closes for a client as that client's
user, and every request carries its user. So that is a sign too. Such a mount also took `smbd[ADDRESS]` for another program, and missed
every kill of another user's writer. It now goes by `PF_SIGNALED` in the main thread's flags, which anyone may read.

**Test.** `smb::w13_*` and `cut_short::w13_*`. Those that run a mount without `CAP_SYS_PTRACE` fail on 68450a8.

**Cost.** Each such `close` reads the kernel's table of connections. To a mount that may not inspect it, a program that exits from a
second thread with a replacement still open looks killed, and its work is kept as unfinished.
