# O171: a late move takes the file that replaced an archived one (narrowed)

**Found by** an independent test of recent fixes.

**Showed.** An exporter moved `cut.mov` to `old/cut_v1.mov`, and wrote another. A colleague's late `mv cut.mov approved/` took the new one, untold. e083d0a1 did so too.

**Cause.** O166's fix joined those steps into a save, and a move carries the newest version.

**Fix.** They stay apart if the program never had the old file.

**Test.** `o171_a_late_move_does_not_take_the_export_that_replaced_an_archived_one`, which was not run with the fault.

**Left.** If it had, its calls are those of a save: `known_bug_o171_*`. Telling a mover whose file has a version that they never had has not been tried.
