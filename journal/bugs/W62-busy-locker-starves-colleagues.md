# W62: a workstation that locked and saved without a pause kept the lock for ever

**How it showed.** One program appended to a log under `flock` in a loop. A colleague's `flock` returned only when that loop ended.

**Found by.** A tester's note of a seven-second wait, which the fixer of the writers' bugs reproduced.

**Cause.** A release waits for the saves before it, and the next lock here takes back a release that has not left. So none ever left.

**Fix.** The hub notes on a lease when it has stood in another's way. Once a second, a lock that would take a release back asks for that. If someone is waiting, it lets the
release through, and gives them 200 ms. It waits at most two seconds, so that an absent store stops nobody.

**Tried, on paper.** Pausing whether or not anyone waits needs nothing of the hub, but would slow every lone loop and fail `flock -w` while the store is away.

**Test.** `lock_waits::w62_*`, which fails on the build before.

**Limit.** Saves that always take over two seconds to commit still keep a colleague waiting until their writer pauses (`locks::releases::known_bug_w62_*`).
That test of the drive plays the two-second wait of `Workstation::offer_lock` itself, so a fix to that wait must change it too.

**Cost.** One query a second for a busy lock. While a colleague waits, a lock call can take 2.2 seconds longer, even with `LOCK_NB`. A refused lock writes one row at the hub.
