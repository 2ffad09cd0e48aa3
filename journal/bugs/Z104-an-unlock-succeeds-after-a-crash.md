# Z104: an unlock succeeds though a crash has lost the write under it

A tester found it. A program locked a file, wrote, and unlocked it, and the mount crashed before the unlock. That returned 0, and the next holder read the old value.

**Cause.** A lost handle may still unlock, and has no writer, so there was nothing to save and nothing failed.

**Fix.** The end of an exclusive lock gives EIO if its process has a lost handle of that file which had unsaved changes. The lock ends all the same.
The record now tells a file that was only made or emptied by its `open` from one that was written, so `exec 9>job.lock; flock -u 9` still succeeds.

**A wrong turn (Z162).** At first every later unlock by that process failed too, for as long as it kept the dead descriptor. Now only one does, and through another handle only if the lock was held at the crash.

**Test.** `unnoticed::z104_*`.
