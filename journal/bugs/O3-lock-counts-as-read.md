# O3: a lock counted as a read

**Seen.** A program that locked a file before rewriting it replaced a colleague's save silently. So did one whose neighbour
took the lock.

**Cause.** A granted lock noted a read for every handle of the draft.

**Fix.** A lock notes nothing. The one thing that it allows is for writers that have only ever written the file: under an
exclusive lock they build on the version present, and its author is told. That holds too if the file was emptied before it
was locked, as by `exec 9>file`.

**Test.** `guard::o3_*` and `guard::l10_*`; the planted bug `locks-are-loads`.

**Cost.** A program that has read an older version must read again after it locks. The simulator's clerk did not, and now
does, as SQLite does.

**Later.** Any program could take another's lock for its turn (`calls` seeds 721 and 1219). A lock taken through a draft now
counts only for those who had that open, and their children. One taken through a read-only descriptor still counts for all,
and the colleague is told. The fix had also broken `flock job sh -c 'echo > job'` on a new file: the creator's miss outlived
the creation, so the write conflicted with it. `guard::l10_*` has both.
