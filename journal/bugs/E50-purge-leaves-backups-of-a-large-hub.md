# E50: on a large hub, a purge never destroyed the older backups

**Found by** an independent test of the operator's tools.

**Showed.** With over about 19,400 parts of backups, those from before a purge stayed. Only the hub's log said so.

**Cause.** The store listed all its objects in one message, which passed the limit of 1 MiB.

**Fix.** The listing comes in pages.

**Test.** `e50_*` in the store's service tests, which failed without the fix.

**Left.** If erasing fails for another reason it is tried again every ten seconds, but only the log says so.
