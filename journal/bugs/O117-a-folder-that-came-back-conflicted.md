# O117: a folder that was renamed away and back conflicted with an older one

**Seen.** Ann, another user of her workstation, and Bob each promoted a folder to `d` in turn. Ann loaded `d/f` and ran `mv d x; mv x d`. Bob's version conflicted with the other user's. O109's fix made that more common.

**Found by.** An independent tester of that fix.

**Cause.** The returning folder's files were judged again by her bases in the folders before it, although it had inherited those and she had caught up since.

**Fix.** If it was the last to leave the path, the folders whose bases it has inherited there do not count again.

**Test.** `swept::o117_*`, which was seen to fail. It also checks that a stale save while the folder is away conflicts.

**Cost.** None.
