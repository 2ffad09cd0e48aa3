# T59: a cut was ready without the last frames of a render

**Found by.** An independent tester.

**Showed.** A cut used frames 1011 to 1020 of a render that had reached 1015.

**Cause.** `a.1001.exr` counted as a still until its last frame existed, and a sequence of no stated length ended where its folder did.

**Fix.** A file that is numbered as only frames are requires those that play. With no length stated, a clip that lies up to ten minutes outside the folder's frames requires them too.

**Test.** `t59_*` in `studio/cuts.rs`, seen to fail without the fix.

**Cost.** Consecutive stills such as `card_001.png` and `card_002.png` are taken for an unfinished sequence, unless the timeline gives their length as one frame.

**Later.** Files named like photographs (`IMG_1001.jpg`) are frames too if the timeline gives them a length, does not mark them as a still, and starts a clip among them.

**Was left.** If they stop short of their clip's start, they count as a still, whose clips start far in.

**Since.** Such media is doubtful, and fails the command until it is accepted. [T58](T58-namesake-called-ready.md) has the rule, and what is still not followed.
