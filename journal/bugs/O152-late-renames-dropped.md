# O152: a late laptop's renames were dropped (narrowed)

**Found by** an independent test of a working week.

**Showed.** After `git gc` on a trip that outlasted its reservation, `resolve --keep mine` deleted the loose objects, and left their pack under a temporary name.

**Cause.** Late saves and deletions become sides, but every late rename was refused.

**Fix.** A late rename of the laptop's own new file takes its side to the new name.

**Test.** `o152_keeping_a_late_laptops_new_files_gives_them_the_names_that_it_had`.

**Left.** A late rename of a committed file, or of a folder, is still refused and reported: `limit_o152_*`.

**Now a limit.** `limit_o152_*` shows that a rename made in time by a fast clock looks like one made too late, and that both contents stay and the author is told.
