# O163: a stale save won in a replaced folder that its program had also read

**Found by** an independent test of the core.

**Showed.** A program read `new/index` and `cut/index`. A colleague ran `mv cut old; mv new cut`. The program's edit of the old `cut/index` replaced the new one, untold.

**Cause.** What a process knew in the new folder came before what it knew at the path, even if it was learnt at another path.

**Fix.** A process that has read the file at a path falls behind when a colleague's takes that path. Only a load after that counts.

**Test.** `o163_a_read_at_a_folders_earlier_path_is_no_reload_at_the_one_that_it_takes`.

**Cost.** A program that read both, and saves the new one by its new path without reading it again, conflicts.
