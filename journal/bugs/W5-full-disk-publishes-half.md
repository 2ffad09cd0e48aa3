# W5: A copy that met a full disk published half a file

**How it showed.** `cp` got ENOSPC and exited. Colleagues got what it had written, and nobody was told.

**Cause.** The drive never heard of a refused write, and the `close` that followed was an ordinary one.

**Fix.** Each writer keeps the ranges that were refused, for any reason, until a later write covers them or a
truncation cuts them off. A replacement with such a gap is cut short, as by a kill. A new file is saved, and its
author is told.

**Test.** `cut_short::w5_*`.

A refused `ftruncate` left the file empty for everyone. It now counts as a gap too (`cut_short::closes::w5_*`).
A write that failed while bytes were being set aside for another writer was not noted as refused. That was found by reading, and has no test.

**Cost.** `close` still succeeds, as S8 asks; `fsync` fails with EIO. A refused `fallocate` does not count, as
programs treat it as a hint.
