# O35: turns through one scratch name conflicted (partly fixed)

**Seen.** Two people in turn wrote `out` and renamed it to `f`. The third turn conflicted at `out`.

**Cause.** Any rename from a plain name may be the first step of a save, so the user's base there lasted a minute, and a script's as long as it ran.
The colleague's `out` had come and gone since.

**Fix.** Whoever had the renamed version, and has not loaded it, may start a new file as soon as no colleague's save can go along with that rename.
That is at once for a rename over a file, whose source the hub checks as it does a deletion. For a move it is when a colleague is seen to fill the name.

**Test.** `refilling::o35_*`.

**Left.** After a move to a new name, a workstation that was away while the colleague's `out` came and went still conflicts
(`known_bug_o35_*`). It cannot tell that from an edit that followed its move, which must conflict.

**Cost.** None.
