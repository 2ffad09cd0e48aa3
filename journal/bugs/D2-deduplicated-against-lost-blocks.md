# D2: a fresh save was deduplicated against blocks that S3 had lost

**Seen.** After objects vanished from S3, saving the file again sent only its root, and was called archived.

**Cause.** The store answered offers, receipts and `copies` from a memory of presence that never expired.

**Fix.** Memory may say that a file is incomplete, and no more. An offer always looks in the bucket. A receipt is a second
walk that believes only what was seen since it was asked for. The receipts on which an author drops staged bytes, and the
hub marks a version archived, look at every block. A noticed loss voids every `whole` mark, for all stores, through
`v1/loss`.

**Test.** `stores::lost_blocks::saving_a_file_again_*` in the studio, and `faults::a_block_that_has_vanished_*` in the
store's tests.

**Cost.** One more lookup for each block of a save or a copy, and one for each block of the whole file once a LAN-first save is
archived.

**Left.** A small change to a large file does not look under marked subtrees that it merely inherits, until some loss has
been noticed. The author has none of those bytes, so nothing is dropped on that word.
Looking would cost every small save a lookup for each block of the file. Test: `known_bug_D2_*`.
