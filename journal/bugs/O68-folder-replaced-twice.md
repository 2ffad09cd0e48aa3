# O68: an outdated folder silently replaced one that a colleague had put in its place (fixed in part)

**Seen.** Ann has had `d/f`. Bob runs `mv d old; mv n d`, with a new `d/f` that nobody of hers reads. She then runs `rm -r d; mv m d`, or makes `d` again and
copies into it. There was no conflict and no notice, and Bob's file was only in the trash. Her `rm d/f` told nobody either, nor did `cat d/f` and then a `cp` over it.
Since W43's fix, the same went for an unlink under a lock and a refill.

**Found by.** Independent testers of the guard's fixes and of W43's.

**Cause.** Nobody falls behind when a colleague's new folder brings another file to a known path. Her base stays in the first folder, and the second
replacement is checked against that, or is a fresh start.

**Fix.** Deleting a colleague's file tells them if the user had that path in a former folder and has not loaded the new file. Loading it counts as catching up,
so another program's save tells them too. Nobody is put behind, as machines that take turns at `rm -rf out; mkdir out` would then conflict every time.

**Test.** `swept::o68_*` and `scripts::o68_*` in the drive's rules.

**Cost.** Those machines get a notice for the folder at each turn.

**Left.** The file must still be the colleague's version, at that path. If Ann renames it or its folder first, she can delete it with no notice
(`swept::known_bug_o68_*`). By reading, so she can after appending to it. An outdated editor that renames the new file away and back, and then saves, was not tried again.

**What failed.** A notice when her folder moves in after `mv d aside`, by marking the succession as doubted. The test still saw none, and the cause was not found.
