# O19: a crash just after a read forgot the base

**Seen.** A mount that was killed within 10 ms of a read forgot it, so the program's outdated save later committed with only
a notice.

**Cause.** Bases reach the disk with the journal's next lazy commit.

**Fix.** A base that a read begins is also written, unsynced, to `first-reads` before the read is answered. That outlives the
process, and the next start takes it in. A power cut can lose it, but ends the program too.

A crash straight after a write also forgot that a renderer's frame had been painted. A draft that a renderer and another
program both open is now marked on the disk before that open returns, and is recovered as an edit.

**Test.** `guard::o19_*`, `studio loading::o19_*`.

**Tried.** Waiting for the journal was ruled out: it is one sync for every frame played.

**Cost.** One small `write` for each first read.

**Found afterwards.** A crash just after a program found a name missing forgot that too, and its save replaced a colleague's new file with only a
notice. A new miss now goes to `first-reads` as well (`outliving::o19_*`), at one more small `write` for each.
