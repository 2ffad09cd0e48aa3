# T37: a pin or warm order kept nothing of a folder that was made again

**Found by.** An independent tester of the commands.

**Seen.** After a colleague's `rm -r renders; mkdir renders`, `status` said "ready, 0 B" for good. Offline, the new frames gave EIO.

**Cause.** A scope was one file's id, and one in the trash counted as empty.

**Fix.** While its file is in the trash, a pin or order is for whatever has that name, and watches the folders that lead there.

**Test.** `warming::a_pin_or_a_warm_order_keeps_*`, which was seen to fail.

**Limit.** A scope that is renamed and then deleted waits at its last name, as `status` shows. A pin at first moved to the new folder for good, which caused T47.
