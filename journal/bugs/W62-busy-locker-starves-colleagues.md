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
