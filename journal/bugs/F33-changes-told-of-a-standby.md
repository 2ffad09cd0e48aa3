# F33: `rushes changes` told of saves that nobody made

**Found by** an independent test of the clients.

**Showed.** The link dropped while a pinned file's second version was arriving. It printed saves of versions 2, 1 and 2.

**Cause.** The mirror went back to the last whole version, and that was told as a commit.

**Fix.** A line shows a version to a program, so a file that `rushes changes` covers never goes back.

**Test.** `f33_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** Such a file gives EIO offline until its new version has arrived. A program that watches with inotify still hears of the return, as what it would read has changed.
