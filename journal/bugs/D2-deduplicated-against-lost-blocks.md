# D2: a save was called archived over blocks that the bucket had lost

**Seen.** After objects vanished from S3, saving the file again sent only its root, and was called archived. So was a small
edit of a large file, over lost blocks that it inherited, and over ones that had been cut short or written over.

**Cause.** The store answered offers, receipts and `copies` from a memory of presence that never expired, and from marks in
the bucket that said that a whole subtree was there. A lookup took any object that was not empty.

**Fix.** Memory may say that a file is incomplete, and no more. An offer always looks in the bucket. A receipt looks for every
block of the file, and believes only what was seen since it was asked for. Marks are gone. The store remembers each object's
length and its time or ETag, and reads and hashes one that has changed.

**What failed.** The first fix kept the marks for subtrees that a save only inherits, and voided them all when a loss was
noticed. A loss that nobody had noticed passed.

**Test.** `stores::lost_blocks::saving_a_file_again_*` and `a_copy_or_a_small_edit_*` in the studio. `faults::a_small_change_*`,
`a_block_that_has_vanished_*` and `a_block_that_has_been_cut_short_*` in the store's tests. The test that one changed byte
costs at most twelve requests asked for the bug. It now asks for one lookup for each block, in parallel, and for no other
block to move.

**Cost.** Every save looks for each block of its file, 128 at once. By reckoning, one changed byte of a 200 GB file waits 30 s
for a bucket that is 20 ms away, where it waited half a second. No content moves.

**Limit.** A receipt does not read blocks that look unchanged. So it misses rot that leaves an object's length and time alone, and an
object that was spoilt before this store first looked at it. Reads and `admin verify` find both. Reading the whole file for
each save would still say nothing of the next second.
Blocks that a save brings itself are read: see [D43](D43-let-go-for-a-rotten-copy.md).
