# Z60: a replica went on writing after its shutdown had returned

**Showed.** On a busy machine, `witness::b2_*` could not remove a stopped replica's folder, which was "not empty".

**Cause,** by reading. The last flush can start a merge of the state's tables, on a thread that ended only when the last view was dropped.

**Fix.** The shutdown waits for that thread.

**Test.** None of its own. The failure was seen once in 3,269 tests, and was not repeated.
