# W14: a held save kept every lock in its folder until someone's reservation ended

**Seen.** With one save held, each `flock` and lock file that its workstation took in that folder stayed taken, for days.

**Cause.** A release waited for every earlier change in its folder.

**Fix.** The queue notes the turn at which each lock was granted, or its name made. A release passes changes from before that turn that are held,
or wait behind one that is (`queue/sending/releases.rs`). It still waits for everything that was made under the lock.

**Test.** `locks::releases::l9_a_release_waits_for_a_held_save_only_if_that_was_made_under_the_lock`, for `flock`, a lock file and a lock folder.

**After a restart, and for a colleague's lock file,** the turn was unknown, and a removal waited as before. It is now stored, and lowered at a
start that will use turns again. Nothing here was made under a colleague's lock. The tests are `w14_*` in the same file.

**Cost.** One row for each lock's name, up to 4,096.

**A false alarm.** The end-to-end check later reported `bin.lck` left "after 45 s", and the new order of empty files' removals (O144) was suspected.
But the check waits only for the `flock`, which is released before `bin.lck` is made, and then looks once, within 0.12 s, so it can see the file between its making and its removal.
On a loaded machine it failed 9 runs of 40, and 990f25c7 failed 9 of 40 as well. Each time the file had gone within another 0.12 s.
The product is unchanged. `w14_removing_an_empty_lock_passes_a_save_that_was_held_before` now covers an empty lock file, and has never failed.
