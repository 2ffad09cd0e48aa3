# T59: a cut was ready without the last frames of a render

**Found by.** An independent tester.

**Showed.** A cut used frames 1011 to 1020 of a render that had reached 1015.

**Cause.** `a.1001.exr` counted as a still until its last frame existed, and a sequence of no stated length ended where its folder did.

**Fix.** A file that is numbered as only frames are requires those that play. With no length stated, a clip that lies up to ten minutes outside the folder's frames requires them too.

**Test.** `t59_*` in `studio/cuts.rs`, seen to fail without the fix.

**Cost.** Consecutive stills such as `card_001.png` and `card_002.png` are taken for an unfinished sequence, unless the timeline gives their length as one frame.

**Left.** An unfinished sequence named like photographs (`IMG_1001.jpg`) still counts as a still. The frames that exist are taken.
