# D78: a cut was ready with one frame of a sequence

**Found by.** An independent test of reading.

**Showed.** A timeline named a sequence by its first frame, `sh010_1001_v2.exr`. Only that file was pinned.

**Cause.** Only the last number in the name was tried.

**Fix.** Every number in the name is tried against the folder, and what each finds is taken.

**Test.** `d78_d91_*` in `studio/cuts.rs`, seen to fail without the fix.

**Cost.** A few files that only look like frames, such as `sh010_1001_v3.exr`, may be taken too.
