# F9: `--wait-for-hub` split a Mac's save

**Found by** an independent test of the gateway.

**Showed.** Colleagues found the file missing during each save, and its history began again.

**Cause.** A rename is committed before it returns, unless its new name is temporary or a backup's. A Mac's `.smbdelete…` was on no list.

**Fix.** `.smbdelete*` and `*.sb-????????-??????` are temporary names.

**Test.** `f9_a_macs_first_step_is_not_sent_at_once`.

**Left.** With that flag, a save that moves its old file to a lasting name, such as `backup/f_bak1.hip`, is still sent in two steps: `limit_f9_*`. The rename must commit before the refill can be seen.

**Now a limit in the manual.** `like_a_local_disk::limit_f9_*` shows the same two steps on a local disk.
