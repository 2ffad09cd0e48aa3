# W15: writers that took turns under a lock conflicted

**Seen.** `exec 9>job.lock; flock 9; echo $$ >&9` froze its file at the third use, and so did SQLite with `journal_mode=TRUNCATE`.

**Cause.** A write that never read its file was judged by that machine's last write there.

**Fix.** Journals are local (see W9). For the locked file itself, the guard exempts a writer that holds the exclusive lock and has never
read it. Jobs that overlap needed two things more, as the file is emptied before it is locked (`drive/src/calls/locks/guards.rs`): a handle
that has only emptied its file moves to the newest version when it gets the lock, and saves nothing if another machine keeps it from the lock.

**Tests.** `lock_waits::l10_jobs_that_write_their_pid_into_their_lock_never_conflict` and `databases::l10_workstations_take_turns_in_every_journal_mode`
fail on 87b3e4c.

**Found later.** A lock through a read-only descriptor excused every program on its workstation, and one through a draft everyone who had
that open, so an unrelated blind save replaced a colleague's. Now only the opener of the handle that holds the lock counts, with its
descendants. `writers::a_lock_through_a_reader_…` fails on 68450a8.

**Cost.** The loser of `flock -n` leaves the holder's pid in the file, where a local disk would leave it empty.
