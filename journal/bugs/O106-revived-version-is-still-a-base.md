# O106: a save replaces, untold, the deleted version that a resolve has brought back (open)

**Seen.** Bob's program read `f`, and Ann deleted it. Offline, the program made `f` again. A third machine's conflict brought the old version back, and Ann kept it.
Bob's file then replaced that, with no conflict or notice. It stays in history.

**Found by.** An independent tester of the core promises.

**Cause.** By reading: a version that a conflict brings back keeps its id, which is still the program's base.

**Test.** `guard::known_bug_o106_*`.

**Left.** Not tried. The program had loaded the very version that it replaces. Saves that were queued behind a conflict rely on that id too.
