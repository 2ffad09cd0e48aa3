# O59: a reader deleted a colleague's unloaded file that was being moved to its name, with no conflict or notice

**Seen.** `calls` 300143763. A program had read `f`, which was then deleted. Its user moved a colleague's `g` to `f`, and the program
unlinked that before the hub had the move. The file was in the trash, and nobody was told.

**Found by.** The simulator.

**Cause.** A program falls behind when the mirror learns of a version at its name, which for a move is only at the verdict.

**Fix.** A deletion is also judged against a colleague's file that only a queued move shows there.

**Test.** `unloaded::o59_*`.
