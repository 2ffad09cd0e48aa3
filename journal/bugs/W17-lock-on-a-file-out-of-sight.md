# W17: two machines held one exclusive lock after the file moved out of sight

**Seen.** A colleague moved an open file into a folder that this workstation had never listed, and locked it. Locking the old handle succeeded too.

**Cause.** A file that no name showed was taken to have been unlinked here, and was locked without asking the hub.

**Fix.** The drive refuses such a lock with ESTALE. The mount notes the inodes whose names were removed or replaced on this workstation, and
only those are locked locally.

**Test.** `lock_waits::l9_a_file_that_has_moved_out_of_sight_cannot_be_locked_but_one_unlinked_here_can` fails on 87b3e4c.

**Cost.** A handle of a file that a colleague has deleted gets ESTALE too.
