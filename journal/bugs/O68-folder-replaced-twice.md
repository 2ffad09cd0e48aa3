# O68: an outdated folder silently replaces one that a colleague had put in its place (open)

**Seen.** Ann has had `d/f`. Bob runs `mv d old; mv n d`, with a new `d/f` that nobody of hers reads. She then runs `rm -r d; mv m d`, or makes `d` again and
copies into it. There is no conflict and no notice, and Bob's file is only in the trash. Her `rm d/f` tells nobody either. Nor does an outdated editor that renames the new file away and back, and then saves.
A plain `cp` over it conflicts.

**Found by.** An independent tester of the guard's fixes.

**Cause.** Nobody falls behind when a colleague's new folder brings another file to a known path. Her base stays in the first folder, and the second
replacement is checked against that, or is a fresh start.

**Test.** `scripts::known_bug_o68_*` in the drive's rules.

**Left.** No fix was built. Putting those who have a base in a former folder behind, when the new one is listed, should mend it. But machines that take turns at
`rm -rf out; mkdir out` make the same calls, and would then conflict every time. So it needs a notice that the hub can give without a conflict.
