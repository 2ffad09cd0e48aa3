# O57: a stale copy buried a colleague's save with no notice, if it was put back slowly or with its folder

**Seen.** Bob saved `d/f`, and some program of Ann's read it. She then put her older copy back by `rm d/f; sleep 3; cp`, or by replacing `d`.
Bob's save was only in the trash, and he was not told. A plain `cp` told him (C26).

**Found by.** An independent tester of real programs.

**Cause.** The doubt about another program's load was looked at only while the version was still at its name.

**Fix.** One function, `doubted_base`, answers for an emptied name and for a replaced folder. The hub tells the author, in a replaced folder once for that folder.

**Test.** `scripts::o57_*`.

**Cost.** One more operation for each such file of a folder that is moved into place.
