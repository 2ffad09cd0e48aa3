# W14: a held save kept every lock in its folder until someone's reservation ended

**Seen.** With one save held, each `flock` and lock file that its workstation took in that folder stayed taken, for days.

**Cause.** A release waited for every earlier change in its folder.

**Fix.** The queue notes the turn at which each lock was granted, or its name made. A release passes changes from before that turn that are held,
or wait behind one that is (`queue/sending/releases.rs`). It still waits for everything that was made under the lock.

**Test.** `locks::releases::l9_a_release_waits_for_a_held_save_only_if_that_was_made_under_the_lock`, for `flock`, a lock file and a lock folder.

**Left.** The turn is kept in memory. Removing a lock file that was made before a restart, or by someone else, waits for held saves as before
(`known_bug_w14_*`).

**Cost.** None in formats or messages.
