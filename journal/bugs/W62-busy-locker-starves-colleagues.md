# W62: a workstation that locked and saved without a pause kept the lock for ever

**How it showed.** One program appended to a log under `flock` in a loop. A colleague's `flock` returned only when that loop ended.

**Found by.** A tester's note of a seven-second wait, which the fixer of the writers' bugs reproduced.

**Cause.** A release waits for the saves before it, and the next lock here takes back a release that has not left. So none ever left.

**Fix.** The hub notes on a lease when it has stood in another's way. Once a second, a lock that would take a release back asks for that. If someone is waiting, it lets the
release through, and gives them 200 ms. It waits at most two seconds, so that an absent store stops nobody.

**Tried, on paper.** Pausing whether or not anyone waits needs nothing of the hub, but would slow every lone loop and fail `flock -w` while the store is away.

**Test.** `lock_waits::w62_*`, which fails on the build before.

**Slow saves.** Those that always took over two seconds to commit still kept a colleague out. A lock call that may block now waits for as long as the colleague keeps asking,
unless uploads are failing or held. `lock_waits::w62_so_does_*` failed before. One that must not block waits 2.5 seconds, which outlasts an unlink's wait ([O84](O84-bystander-splits-a-save.md)).

**Left.** A program that uses only `LOCK_NB` or `F_SETLK`, as SQLite does, takes the lock back after that (`locks::releases::known_bug_w62_*`, which plays that wait itself).

**Tried for that.** SQLite's locks waited too, and so ended in EAGAIN. With an upload under way beside the database and a colleague polling it, two of the holder's three inserts then failed with "database is locked", against none.
Neither workstation can use it until that upload ends, so this was not kept. It is a choice between two waits, and no proof that nothing better exists.

**Cost.** One query a second for a busy lock. While a colleague waits, a lock call waits for the saves in its folder, or 2.7 seconds with `LOCK_NB`. A refused lock writes one row at the hub.
A store that hangs counts as failing only after about 30 seconds, so a call that may block can wait that long, once.

## Turns among many, in release 2

**Found by** an independent test of release 1. Among 80 desks, half had one turn in 20 s while one had 408. And three desks' SQLite failed 37 of 60 inserts.

**Cause.** A freed lock went to whoever asked first, which was the nearest or the last holder. A connection that had waited was then outdated, and got "disk I/O error".

**Fix.**

- The hub keeps each file's waiters in order, and keeps a freed lock for the first for half a second. A call that must not block joins them at its second try.
- Such a call is never refused for that alone. It waits to see who gets the lock, so a waiter that has given up costs time and no false EAGAIN.
- The waiters share a second among them, so a busy holder's turn is shorter when more wait.
- A connection that has never written moves to the newest version at its first lock, or if a colleague has refused this workstation that database in the last ten seconds.
  SQLite then drops its cache, because the header has changed. If that has not, or the file is shorter, the connection gets its error as before.

**Tests.** `locks::waiting::w62_*`, and `lock_waits::w62_a_connection_*`, which fails on the build before.

**Figures.** These are single runs on an overloaded machine, with an optimised build before and an unoptimised one after.

| | Before | After |
|---|---|---|
| Turns of 12 desks that append under `flock` for 15 s | Seven had 1, and the others 23 to 66 | Eleven had 2 to 5, and one 23 |
| Inserts of three desks, each with a new connection | 22 of 60 | 60 of 60 |

**A wrong guess.** Moving only the connection that had itself been refused left 4 of 60 failing. A colleague can commit between its reading the schema and its insert.

**Cost.** A contested lock changes hands more often, and each change waits for a commit, so fewer turns fit in a second.
