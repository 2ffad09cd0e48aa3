# W103, U11: a quota refused the rest of a save

**Found by** independent tests of full projects.

**Showed.** At a quota, `rm f; cp g f` left no file. A program could not reopen the movie that it had just written, to finish its header.

**Cause.** Only the remover's own descendants were spared, and only to refill a name.

**Fix.** Any refill that joins its removal is spared. So is an open in place by a process that has had the file, within ten minutes of a save on this workstation.

**Test.** `usage::w103_u11_*`, which failed before.

**Left.** Another program that refills the name after the removal has been sent is refused. The old file is in the trash.
