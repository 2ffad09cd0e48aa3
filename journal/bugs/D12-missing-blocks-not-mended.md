# D12: missing and unreadable blocks were never mended

**Seen.** On btrfs, rot stopped `admin verify` and failed reads. Deleted blocks were never sent again, though the office had
them.

**Cause.** Only bytes that read well and hashed wrongly counted as damage.

**Fix.** A block that is gone, or whose read fails while the bucket's id still reads from the disk, is lost like a damaged
one. Offices are asked for it, whether a read, an offer, a receipt or `verify` found it.

**Test.** `faults::verify_asks_for_blocks_that_are_missing_or_unreadable_and_goes_on` in the store's tests. Chaos deletes
objects.

**Cost.** Blocks under a lost index block are found only once that is back, so `verify` may need running once for each
level.
