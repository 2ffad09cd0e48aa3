# H111: nothing bounded a successor's backlog

**Found by** a benchmark that imported two million files.

**Showed.** One failover took 41 s. With their applying held up, followers acknowledge any number of entries.

**Cause.** A follower acknowledged an entry once it was logged, and a new leader must apply all of them before it serves.

**Fix.** A follower with over 64 committed entries to apply delays each append, for up to 5 s.

**Test.** `h111_commits_wait_for_followers_that_are_far_behind_in_applying`.

**Cost.** The hub commits no faster than a majority applies.

**Left.** The import was not repeated, so that this was its cause is inferred.
