# W77: during a save by rename on a gateway, SMB readers were told that the file did not exist (partly fixed)

**How it showed.** Ann renamed `f.new` over `f` four times a second. Bob's reads got OBJECT_NAME_NOT_FOUND 45 times in 35 saves. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** While the rename waited for its sync, the kernel's name still led to the old file, whose link count was already zero. Samba takes that for a missing file.

**Fix.** The old file keeps its link until the rename is answered.

**Test.** `mounting::w77_*`, which failed before.

**Left.** A reader that finds the old file just before that answer, and asks about it afterwards, still misses it. That is so on a local disk too, but requests take longer here: on a busy machine the tester's script
had 8 misses in 29 saves, and none on a local disk. The count is then truly zero (`smb::known_bug_w77_*`). Giving Samba a false one was not tried: it would go on to open a file that has gone.

The tester also noted ACCESS_DENIED for up to 0.3% of reads beside saves in place that run flat out. That had no script, and was not traced.
