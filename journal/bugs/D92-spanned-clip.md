# D92: a cut was ready with the first part of a spanned clip

**Found by.** An independent test of the clients.

**Showed.** A timeline names only `_001.R3D`, and `_002.R3D` gave EIO offline.

**Cause.** Only the named file was taken.

**Fix.** An R3D or CRM clip takes every file of its folder that has its name, with any part number or none. That includes sidecars.

**Test.** `d92_*` in `studio/cuts.rs`, seen to fail without the fix.

**Later.** A clip on a P2, AVCHD or XDCAM EX card takes the whole card, and one on a Canon XF card its own folder. The cards' records are not read, so that may be far more than plays.

**Was left.** A clip that goes on to another card, or was copied out of its card's folders, and the media of reference movies, are not followed.

**Since.** Such media is doubtful, and fails the command until it is accepted. [T58](T58-namesake-called-ready.md) has the rule, and what is still not followed.

**Reference movies, and parts that are elsewhere.** A QuickTime movie whose tracks name other files is now doubtful. So is an AVCHD, R3D or CRM clip whose last part is just short of 2 or 4 GiB, where cameras begin the next: `d92_a_reference_movie_*`.
A namesake in a project that is named like a folder stays. Nothing in the path tells it from the file that was meant, and doubting it would doubt every cut.
