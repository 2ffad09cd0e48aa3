# Y24: frames are saved in the bare mount point

An independent test of release 1 found it.

**How it showed.** While the launcher mounted afresh, a job's `mkdir -p`, `write` and `fsync` succeeded in the bare folder. The new mount then hid those frames.

**Cause.** A start removed the dead mount first, and mounted only once the workstation had started.

**Fix.** The dead mount stays. Root mounts over it, and removes it at the end. Anyone else cannot: `fusermount3` refuses a dead mount point, and needs a folder that its user can write to.
So for them the folder is bare while that runs. Whatever lands there is moved into the drive once it is closed, replacing nothing, and the user is told.

**Test.** `takeover::the_third_crash_*` and `strays::tests`. No test has a real program hit an ordinary user's gap.

**Cost.** After a crash, root's mount table has two rows for the folder.

**Rejected on paper.** A bare folder that is read-only does not stop root, and `fusermount3` refuses it.
Nor can `fusermount3` mount over the old drive while a last worker still answers for it, since Linux lets no set-user-id program look at an ordinary user's FUSE mount. That was reasoned, and not tried.
