# O106: a new file replaced, untold, the deleted version that a resolve had brought back (fixed)

**How it showed.** Bob's program read `f`, and Ann deleted it. Offline, the program made `f` again. A third machine's conflict brought the old version back, and Ann kept it.
Bob's file then replaced that, with no conflict or notice. It stayed in history. So it went if Ann renamed `f` away and back.

**Found by.** An independent tester of the core promises.

**Cause.** A version that comes back keeps its id, which was still the program's base. A new id would not do, as saves that are queued behind a conflict rely on the old one.

**Fix.** The hub already records who last emptied each name. A save whose program found no file, and whose base a colleague took from that name, is judged as a creation
if that version is there again. A program that finds the version there, or removes it itself, still commits.

**Tests.** `come_back::o106_*`.
