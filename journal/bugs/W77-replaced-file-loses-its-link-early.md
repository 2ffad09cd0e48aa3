# W77: during a save by rename on a gateway, SMB readers were told that the file did not exist (fixed, but for an untraced error)

**How it showed.** Ann renamed `f.new` over `f` four times a second. Bob's reads got OBJECT_NAME_NOT_FOUND 45 times in 35 saves. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** While the rename waited for its sync, the kernel's name still led to the old file, whose link count was already zero. Samba takes that for a missing file.

**Fix.** The old file keeps its link until the rename is answered.

**Test.** `mounting::w77_*`, which failed before.

**Left at first.** A reader that finds the old file just before that answer, and asks about it afterwards, still misses it. That is so on a local disk too, but requests take longer here: on a busy machine the tester's script
had 8 misses in 29 saves, and none on a local disk. The count is then truly zero.

**Second fix.** To Samba, a file that it has renamed another over keeps its link, and can still be opened to read, as one that it saves in place already could (`smb::w77_*`). Its bytes are held until the kernel
forgets the inode, since an unsent version's go once it is committed. A writer that had found the old file gets an error.

The tester also noted ACCESS_DENIED for up to 0.3% of reads beside saves in place that run flat out. That had no script, and was not traced.

`smb::w77_a_reader_*` failed twice by chance, on a build from the middle of the work on release 2, and no log was kept. It then passed 160 runs on a busy machine, so that is not traced either.
