# D91: a cut was ready with one frame of an oddly named sequence

**Found by.** An independent test of the clients.

**Showed.** `Take #3.1001.exr`, `a.1001.sxr` and a name with a decomposed accent each gave one frame.

**Cause.** Plain text was taken for a pattern, only 18 extensions could be frames, and names were compared without normalising.

**Fix.** A name that exists is never a pattern. Any file but a known kind of movie or sound may be a frame. Names are folded and normalised. Of several marks in a pattern, the last counts.

**Test.** `d78_d91_*` in `studio/cuts.rs`, seen to fail without the fix.
