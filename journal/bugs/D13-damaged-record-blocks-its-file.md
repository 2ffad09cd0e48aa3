# D13: one damaged small save blocked its file for good

**Seen.** It stayed `uploading`, and later saves of the file and its folder's marker waited behind it.

**Cause.** A damaged or missing record was not among the errors that end a save's retries.

**Fix.** Both are now. A read error of the disk ends them too, once it has lasted 15 s.

**Test.** `queue_faults::a_damaged_small_save_lets_later_ones_go`. The read error has no test.

**Cost.** A disk that fails reads for over 15 s sets sound saves aside. Renaming one sends it again.
