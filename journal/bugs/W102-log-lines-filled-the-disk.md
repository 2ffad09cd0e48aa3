# W102: offline, short log lines filled the disk

**Found by** an independent test of offline work.

**Showed.** 4,000 appended lines took 502 MiB of the queue.

**Cause.** A small save's bytes ride in its record, and each record carried those of all the saves before it.

**Fix.** A record carries only what is not yet synced. Once records have repeated about 64 KiB, the bytes go to a spool, which later ones refer to. Short neighbouring pieces are merged then, so they stay few.

**Test.** `w102_*` in staging's tests, for a log that is reopened and one that is synced. It fails without the fix.

**Cost.** At most one more sync for every 16 saves of such a file.

**Left.** Each record still lists every piece, so scattered edits of one file, each saved, grow by their square, at some tens of bytes a piece.

At first a draft that only staged a database's bytes gathered them too, under the real draft's id. Their spools collided, writes failed, and a database was damaged. `s17_seeded_*` showed it in 29 runs of 30. Only a written draft gathers now.
