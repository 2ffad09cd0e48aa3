# H140: a crash during a large segment stopped commits for good, on a bucket without conditional writes

**Found by** an independent test of the operator's tools.

**Showed.** The leader and the store died between a ballot of over 4 MiB and its segment. Every later writer called the ballot damaged, and so did `hub restore`.

**Cause.** A ballot was held to a block's limit of size, though it carries a whole segment.

**Fix.** It has the segment's limit.

**Test.** `h140_*` in the store's `ballots.rs`, which failed without the fix.

**Left.** A ballot that really rots between such a crash and the next start would still stop commits.
