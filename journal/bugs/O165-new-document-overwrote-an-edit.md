# O165: a new document's second save overwrote an edit in silence

**Found by** an independent test of recent fixes.

**Showed.** A program made a file. Its user appended to that, and the program saved again.

**Cause.** The fix for O147 took the append for a turn by a program that only writes. No release had it.

**Fix.** That fix is undone, with its allowance in the simulator's checker.

**Test.** `o165_a_second_save_of_a_new_document_conflicts_with_its_users_append`, which was not run with the fault.
