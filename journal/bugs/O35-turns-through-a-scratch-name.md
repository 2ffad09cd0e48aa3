# O35: turns through one scratch name conflicted

**Seen.** Two people in turn wrote `out` and renamed it to `f`. The third turn conflicted at `out`.

**Cause.** Any rename from a plain name may be the first step of a save, so the user's base there lasted a minute, and a script's as long as it ran.
The colleague's `out` had come and gone since.

**Fix.** Whoever had the renamed version, and has not loaded it, may start a new file as soon as no colleague's save can go along with that rename.
That is at once for a rename over a file, whose source the hub checks as it does a deletion. For a move it is when a colleague is seen to fill the name.

**Test.** `refilling::o35_*`.

**After an absence.** A workstation that was away while the colleague's `out` came and went cannot tell that from an edit that followed its move.
The hub can, and does since [O62](O62-a-colleagues-file-came-and-went.md).

**Cost.** None.
