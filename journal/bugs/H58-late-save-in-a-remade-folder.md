# H58: after a restore, a late save missed the move of a remade folder

**Found by.** An independent tester of the fix for [H55](H55-order-misses-what-a-change-met.md).

**Seen.** Ann deleted `p` and made it again. Bob's offline save landed in the new `p`, which Ann then renamed to `z`. After a restore, with Ann back first, Bob's file was at `p/b`.

**Cause.** A folder's move did not follow the saves in it, since they go by its id. But a save that is meant for a folder in the trash finds the new one by name.

**Fix.** Such a change leaves its machine's mark in each folder that it reached by name, and a move of that folder follows those marks.

**Rejected.** Taking the mark at the folder's name. All later work in the folder would then wait for the late author.

**Test.** `restored_faults::h58_*`, which was seen to fail.

**Cost.** A row for each such folder and machine, and a scan for each move of a folder. After a restore, the move waits for the late author.
