# Y3: deleting a growing file left a fragment as the recording

**Found by** an independent test of release 1.

**Showed.** A colleague deleted a recording while it grew. The next checkpoint brought it back and stayed current, with 220 KB of 1,200. The finished recording was only a side.

**Cause.** The checkpoint opened a conflict with the deletion, and no version is made while a conflict is open.

**Fix.** The deletion gives EBUSY, as a rename does. One can still reach the hub, from `restore --at` or after the recorder has been silent for a minute. From the ninth edition a recording goes on through a conflict whose only sides are deletions.

**Test.** `growing::y3_*`, and `a_recording_is_followed_through_renames_by_either_side`.

**Cost.** `rm -r` fails on a folder in which a colleague is recording.
