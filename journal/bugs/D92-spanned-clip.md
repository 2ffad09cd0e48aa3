# D92: a cut was ready with the first part of a spanned clip

**Found by.** An independent test of the clients.

**Showed.** A timeline names only `_001.R3D`, and `_002.R3D` gave EIO offline.

**Cause.** Only the named file was taken.

**Fix.** An R3D or CRM clip takes every file of its folder that has its name, with any part number or none. That includes sidecars.

**Test.** `d92_*` in `studio/cuts.rs`, seen to fail without the fix.

**Left.** Spans that only a card's own metadata links, as on P2 and AVCHD cards, and the media of reference movies, are not followed.
