# A29: the console did not say that no store had recorded a revocation

**Found by.** An independent tester of operations.

**Seen.** With no store running, the commands warn that a restore would undo a revocation or a change of rights ([A6](A6-lost-revocations.md)). The console did not.

**Fix.** The pages that those forms lead to carry the same warning for as long as it holds.

**Test.** `console::honest::a29_*`, which was seen to fail.
