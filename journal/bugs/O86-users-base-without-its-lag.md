# O86: a renamer took over its user's outdated base, and was not behind

**How it showed.** `calls` 400032257. A user had missed a colleague's version. One of their programs renamed the file away and back, another appended,
and the first appended and then rewrote it. Nobody was told.

**Found by.** The simulator.

**Cause.** `carry_bases` gave the renamer a record of its own with its user's base. That hid the user from the guard, and its own append then made it current.

**Fix.** With the base it takes over how far behind its user is.

**Test.** `renamed_unread::o86_*`.
