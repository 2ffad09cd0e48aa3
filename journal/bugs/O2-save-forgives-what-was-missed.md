# O2: an append or a child's edit made an outdated buffer current

**Seen.** A program read version 1, a colleague saved version 2, and the program appended a line, or its child ran `sed -i`.
Its save of version 1 then committed, and nobody was told.

**Cause.** Every save moved the bases of its author, its user and its ancestors to the new version, whatever they had missed.

**Fix.** The guard (`drive/src/calls/guard.rs`) keeps, apart from the bases, who is *behind* at each name. An owner gets in
when the mirror learns of a colleague's version, and out by loading the file. It has the last word on every save. Whoever
appends to a colleague's version that they never read is behind too, and a process that appends takes on what its user had
missed. The `calls` scenario of the simulator found the first of those.

**Test.** `guard::o2_*`, and the `calls` scenario.

**Tried.** Giving a refused save no base at all: each later offline save then became a side of its own. It gets the version
that its program knew, and a save on top of a doomed one is left alone.

**Cost.** One lookup of the bases for each new entry in the mirror. A program that appends to a shared log and later rewrites
it unread now conflicts. `B` rows gain optional fields.

**Later.** `calls` seed 1991: while the append was queued, any further news of the colleague's version, such as a side, was taken
for a return to the version that was known, and ended the guard. It is now marked as never loaded (`guard::o2_more_news_*`).
Seed 1735 was the checker's fault: it forgot that a first append goes by what its user has loaded.
