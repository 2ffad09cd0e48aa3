# D86: a cut converted from an EDL was ready with no media

**Found by.** An independent test with public timelines.

**Showed.** Only the timeline was pinned.

**Cause.** The converter writes the record timecode as the track's range. That was taken for a trim, in which no clip fell.

**Fix.** A group's range that does not start inside the group hides nothing.

**Test.** `d86_*` in `timeline`, seen to fail without the fix.
