# D14: a good save was stuck behind a copy that needed a lost block

**Seen.** After `cp` of a file with a lost block, nothing at that name ever committed, not even its deletion.

**Cause.** A missing block was retried without end.

**Fix.** After 15 s of the store and the office both lacking a block, the save is set aside if a deletion or a sendable save at
any of its names waits for it. Otherwise it goes on waiting: the block may be on a machine that is switched off, and a bare time
limit would set good edits aside overnight.

**Test.** `queue_faults::a_copy_of_a_file_with_a_lost_block_*`.

**Cost.** The later save is based on one that the hub never saw, so over an existing file it is a conflict. A marker still
waits.
