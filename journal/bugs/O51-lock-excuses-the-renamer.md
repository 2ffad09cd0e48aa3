# O51: a writer's lock excused the reader that had renamed its draft

**Seen.** `calls` 100641569. An outdated reader renamed another program's unsaved rewrite over a colleague's version. That program
then locked the file, and the save committed with a notice. Without the lock it is a conflict.

**Cause.** A lock makes a turn of a draft whose writers have never read the file. It did not ask who had put the draft there.

**Fix.** A draft that has been renamed keeps its base.

**Test.** `turns::o51_*`.

**Cost.** A writer that renames its open file over a version that it missed, and locks only then, gets a conflict too.
