# T52: after a restart, a save in a folder that had become too deep was still never sent

**How it showed.** T33's case, with the mount stopped while the colleague moved the tree.

**Found by.** An independent tester of operations.

**Cause.** T33's fix measured the depth in this workstation's view, which had not heard of the move.

**Fix.** The hub's refusal decides. A folder that it will not make again at its place is made as `recovered ID`.

**Test.** `lost_access::t52_*`.
