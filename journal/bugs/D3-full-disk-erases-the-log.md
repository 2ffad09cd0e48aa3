# D3: a nearly full disk erased an fsynced save

**Seen.** A save with a record of over 16 MiB was confirmed, and was gone after a restart.

**Cause.** Making ready the log's next generation cut its file back, though that file still held a generation whose fold had
failed for lack of room. The fold then read the cut frame as a torn end. A failed reservation of room could also cut a log to a
stale length.

**Fix.** A file is cut only at the first write of its new generation, and a failed reservation leaves it alone. Folds take their
commits from memory, so no damage to the log while running can drop one.

**Test.** `queue_faults::a_save_with_a_huge_record_*`; `making_ready_the_next_generation_*` and `a_fold_does_not_depend_*` in
the journal's `damage_tests`.

**Cost.** Unfolded commits stay in memory: about 4 MiB, or one huge record.
