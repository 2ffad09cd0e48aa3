# O147: two programs that only wrote a file in turn froze it

**Found by** an independent test of saves.

**Showed.** Two workers of one user rewrote `progress.json` in turn. The third save conflicted.

**Cause.** A process was held to its own last save, though it had never read the file.

**Fix.** A save by a program that has not read the file passes a turn to its user's other such programs that were up to date. A colleague's save, or a reader's, passes none.

**Test.** `needless::o147_*`.

**Left.** A program that only writes still conflicts after one that read and edited the file, which it would otherwise undo in silence.
