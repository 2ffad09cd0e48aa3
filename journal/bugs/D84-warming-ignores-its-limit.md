# D84: warming ignored `background-limit`

**Found by.** An independent test of reading.

**Showed.** 115 MiB came in ten seconds, where 14 were allowed.

**Cause.** Roots and indexes were not paced, and data was paced only after 96 blocks had come.

**Fix.** Every fetch for warming waits for the limit first, and only a few are under way at once.

**Test.** `d84_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** A root that the giver and its keeper both fetch counts against both limits.
