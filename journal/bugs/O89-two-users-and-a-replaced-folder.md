# O89: two users of one workstation overwrote each other where a folder was replaced

**Seen.** Behind one SMB gateway, Ann had read `d/f`. Bob saved it, and she swapped in a folder with her outdated `f`. Or he made a new `d/f`, and she peeked at it and
saved stale content. There was no conflict and no notice. 87b3e4c made the first a conflict.

**Found by.** An independent tester of real programs.

**Cause.** The hub lets a workstation replace its own saves in a former folder, and O17's fix for that left out swapped folders. And another user's save put
behind only those with a base in the same folder.

**Fix.** A swapped folder is judged as O17's saves are. Bases pass to the new folder before a save there puts the other users behind (O88).

**What failed.** An independent tester saved while the other user's save was still queued. At an empty name the guard took that for the caller's own outdated save,
which could only become a side. It now checks whether another user has it.

**Test.** `swept::o89_*` and `users::o89_*`.
