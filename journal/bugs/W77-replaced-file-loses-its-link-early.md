# W77: during a save by rename on a gateway, SMB readers were told that the file did not exist

**How it showed.** Ann renamed `f.new` over `f` four times a second. Bob's reads got OBJECT_NAME_NOT_FOUND 45 times in 35 saves. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** While the rename waited for its sync, the kernel's name still led to the old file, whose link count was already zero. Samba takes that for a missing file.

**Fix.** The old file keeps its link until the rename is answered.

**Test.** `mounting::w77_*`, which failed before.

**Limit.** A reader that finds the old file just before that answer can still miss it, as on a local disk.
