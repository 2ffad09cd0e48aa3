# O39: a miss or a peek hid a load

**Seen.** In `calls` 100009824 a program had peeked at `g` and loaded `f`. After `mv g f` its deletion of a colleague's `f` gave a
notice, where C25 asks for a conflict. In `crowded` 100165153 the same carrying gave a needless conflict after the rename had lost.
By reading the code: a program that had only found a name missing could take a turn under a lock, though its user had read the file.

So could the child of a reader, if it appended first (`calls` 100317291).

**Cause.** What an owner had missed at the old name took the place of what it had read at the new one. A miss counted as having
only ever written the file.

**Fix.** A reader of the replaced file falls behind on its own base. No child of a reader takes a turn, and a miss does not hide
that the user is a reader.

**Test.** `guard::o39_*`, `turns::o39_*` and `unloaded::o39_*`.
