# Y3: deleting a growing file left a fragment as the recording

**Found by** an independent test of release 1.

**Showed.** A colleague deleted a recording while it grew. The next checkpoint brought it back and stayed current, with 220 KB of 1,200. The finished recording was only a side.

**Cause.** The checkpoint opened a conflict with the deletion, and no version is made while a conflict is open.

**Fix.** The deletion gives EBUSY, as a rename does.

**Left.** One can still reach the hub, from `restore --at` or after the recorder has been silent for a minute. We let a recording go on through a conflict whose only sides are deletions, and that passed its test.
But it broke one-order, which says that no file changes while its conflict is open, in 4 of the simulator's 200 seeds. So it was taken out. Next to try: bring the file back with no conflict, and tell whoever deleted it.

**Test.** `growing::a_recording_is_followed_through_renames_by_either_side`, and `known_bug_y3_*` for what is left.

**Cost.** `rm -r` fails on a folder in which a colleague is recording.

## At the hub

No conflict is made. A deletion of an earlier checkpoint leaves the recording alone, and a checkpoint on what was deleted brings it back. Whoever deleted it is told. A recording that never grows again stays deleted.

**Test.** `recordings::y3_*` in the ledger's rules and `growing::y3_*`, which failed before. The simulator's `recording` keeps every promise in its quick seeds, with no change to a checker.
