# W41: an exit from a second thread looks like a kill to a mount that may not inspect it (open)

**How it showed.** On a mount that one ordinary user ran with `--allow-other`, another user's program exited from a second thread with its
replacement still open. Its work was kept as unfinished. Kills and seven other endings were judged rightly for both users.

**Cause.** Linux hides the exit status, and ends the main thread with a signal either way (W13).

**Not fixed.** A signal that was sent to the process stays pending, and could be told apart. A crash of one thread, or a broken pipe, leaves no such
sign, and would then publish half a file.

**Test.** `cut_short::known_bug_w41_*`.
