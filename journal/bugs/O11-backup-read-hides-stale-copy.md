# O11: a backup's read let a stale copy overwrite

**Seen.** `tar` read a colleague's version, and `cp` then put an outdated copy over it. vim with `backupcopy=yes` did the
same by itself. Nobody was told.

**Cause.** Any read by the user, or by the program, moved its base.

**Fix.** What a process reads while it has a backup's name open to write is no load, so vim conflicts. `tar` followed by `cp`
makes the same calls as `cat` followed by a true edit, so it commits, and the colleague is told.

**Test.** `guard::o11_*`, `telling::o11_*`.

**Cost.** A notice, for each file, after a harmless `cat f; echo > f`. A backup that is made outside the drive, or only after
the whole file has been read, cannot be told from a reload.
