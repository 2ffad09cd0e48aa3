# D42: small edits of a huge file flooded the bucket

**Seen.** Over a slow S3, 32 quick saves of one large file had 3,700 lookups open at once. Made by `fsync` of one open file, half of them were
still queued a minute later.

**Cause.** Since the fix of D2, each save looks for every block of its file, 128 at once. Nothing bounded how many saves did so together.
And each save of a draft waited for the receipt of the one before, so a program that synced more often fell ever further behind.

**Fix.** Four walks at a time have 128 lookups. The others have eight until their turn comes, so a small save does not wait. What one walk
sees counts for all that were asked for before, so saves of one file share the work. A receipt holds up its draft's next save for half a second at most.

**Test.** `stores::huge_files`. By hand, 100 saves of a file of 3,000 blocks took 30,000 lookups and not 300,000. One receipt that
took 40 s committed at its first try, and small saves beside it took no longer than without it.

**Cost.** Behind four huge files, the receipt of a file of 1 GB can take sixteen times as long. On a slow bucket,
one open huge file still sends only two saves a second.
