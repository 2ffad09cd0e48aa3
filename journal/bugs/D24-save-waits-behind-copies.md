# D24: a small save waited behind unrelated copies

**Seen.** After `cp -r` of 876 frames whose office had gone dark, a 50 KB save took 71 s to commit.

**Cause.** Each copy kept one of the 96 places for small saves while it waited 8 s for a block.

**Fix.** Saves with no bytes of their own have their own places. Any save gives up its place once its receipt has taken half
a second.

**Test.** `stores::lost_blocks::s9_*`.

**Cost.** More receipts may be awaited at once.
