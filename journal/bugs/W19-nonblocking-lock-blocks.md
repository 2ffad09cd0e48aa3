# W19: `flock -n` blocked while the store was away

**Seen.** After lock, save and unlock with the store stopped, the next `LOCK_NB` or `F_SETLK` waited for the store.

**Cause.** The request queued behind the last release, and that behind the upload. Meanwhile it held the file's table, so closes and unlocks waited too.

**Fix.** A release that has not left is taken back while its lease is sure, so the lock is granted at once. A call that must not block, and
is behind its file's own unsent saves, gets EAGAIN after 3 seconds. The table is no longer held while the hub is asked.

**Test.** `lock_waits::l9_a_lock_that_must_not_block_is_answered_while_the_store_is_away` fails on 87b3e4c.

**Cost.** `flock -n` can fail with no other holder, on a file whose large save is still uploading.
