# W41: an exit from a second thread looks like a kill to a mount that may not inspect it

**How it showed.** On a mount that one ordinary user ran with `--allow-other`, another user's program exited from a second thread with its
replacement still open. Its work was kept as unfinished. Kills and seven other endings were judged rightly for both users.

**Cause.** Linux hides the exit status, and ends the main thread with a signal either way (W13).

**Fix.** A signal that was sent to the process stays pending, and is a kill. A crash of one thread, or a broken pipe, leaves no such sign. There the mount takes it
for a kill, and opens a pidfd, through which Linux tells anyone the exit status once the parent has waited. The release waits up to two seconds for that, as do readers.
After a plain exit the death is taken back.

**Test.** `cut_short::w41_*`, which failed before.

**Left.** Before Linux 6.15, or if the parent has not waited within two seconds, nothing that the mount may read has the status. The work is then kept as
unfinished, and its user is told (`known_bug_w41_*`). The other guess would publish half a file.

**Ended.** A mount for several users must now run as root, and [the guesses are gone](../no-replacing-without-inspection.md). The tests above became `cut_short::inspection::w41_*`.
