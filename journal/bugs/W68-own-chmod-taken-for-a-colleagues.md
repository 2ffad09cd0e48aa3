# W68: a new file took the mode of the one that it replaced

**Found by.** `random_calls::one_program_alone_finds_a_local_disk`, once, on a loaded machine.

**Seen.** One program ran `chmod 752 f`, removed `f`, and copied another file there. That ended as 752, and not 644.

**Cause.** The copy took the removal back, so its draft followed changes to the old file's attributes, as a save must follow a colleague's.
The hub's answer to the `chmod` came while the draft was open, and passed for one of those.

**Fix.** Changes that are queued here are left out of that comparison, and the answer to one is taken in while it is still queued.

**Test.** `refilling::w68_*` in the drive's rules, which was seen to fail in that way. The first run left no trace of the order of events, so its cause is inferred.

**Cost.** None.
