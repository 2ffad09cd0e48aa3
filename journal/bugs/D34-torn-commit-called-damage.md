# D34: a power cut was reported as damage

**Seen.** A last commit that was only partly written raised `set-aside/`. `status` warned of lost saves, and `export-queue` failed,
though nothing that had been acknowledged was lost. A plain SIGKILL of a busy mount did it too: 3 times in 123, against none in 142 since.

**Cause.** Nothing told a torn commit from one that the disk had damaged afterwards.

**Fix.** The log's space is filled with salted blanks, and synced, before commits go there. A torn commit still has one, and no
damage can make one. Frames start at multiples of 16 bytes, so that a mark is never in two sectors. A new generation first puts a mark
at the start of its file, so that overwriting the old one cannot look like damage either.

**Mended in review.** If the commit before a torn one was damaged, the torn one's blanks passed for its own, and an acknowledged commit was dropped
in silence. The two share a sector, so one power cut can do both. A frame's length now has a check of its own, and only blanks within that length
count. `a_torn_commit_never_hides_damage_*` failed before.

**Not taken.** A second sync for each commit would double what a small save waits for. An unsynced "confirmed" mark would let
damage just after a power cut pass in silence.

**Test.** `a_commit_that_a_power_cut_tore_*` tries every set of written sectors, and `damage_to_the_last_commit_*` every offset, in the
journal's `damage_tests`.

**Cost.** The log is written twice, with one more sync for each 256 KiB and for each generation. That was not timed on a quiet machine. A commit that 87b3e4c tore is still set aside.
