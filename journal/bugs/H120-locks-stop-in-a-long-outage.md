# H120: locks stopped in a long outage of the bucket, and nothing said so

**Found by** an independent test of the hub.

**Showed.** After some 90,000 locks with the bucket away, every new lock waited.

**Cause.** Entries that the bucket lacks stay in memory, and new locks stop at 128 MiB of them.

**Fix.** Both statuses now say so.

**Test.** `known_bug_h120_new_locks_wait_once_an_outage_has_filled_the_backlog_and_the_status_says_so`.

**Left.** Locks still stop. Lifting that needs unrecorded rows on disk.
