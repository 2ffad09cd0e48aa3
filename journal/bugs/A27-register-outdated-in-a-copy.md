# A27: a withdrawn right came back after a copy of the bucket was put back

**Found by.** An independent tester of operations.

**Seen.** A right was withdrawn, and the store then went on from an earlier copy of the bucket. A later restore of one of that copy's backups gave the right back.

**Cause.** The register was written only when members or rights changed, so the copy kept its old one.

**Fix.** It is also written when the bucket is replaced, and with every backup. That mends one that the bucket has lost too.

**Test.** `shut_out::a27_*`, which was seen to fail.

**Cost.** One small object more with each backup.
