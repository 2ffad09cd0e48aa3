# O171: a late move takes the file that replaced an archived one

**Found by** an independent test of recent fixes.

**Showed.** An exporter moved `cut.mov` to `old/cut_v1.mov`, and wrote another. A colleague's late `mv cut.mov approved/` took the new one, untold. e083d0a1 did so too.

**Cause.** O166's fix joined those steps into a save, and a move carries the newest version.

**Fix.** They stay apart if the program never had the old file. If it had, its calls are those of a save. The hub then tells the mover, as it does whenever a move takes along a colleague's version that the mover's workstation had not shown. One script's moves give one notice.

**Test.** The three `o171_*` tests. The two of the notice were seen to fail.
