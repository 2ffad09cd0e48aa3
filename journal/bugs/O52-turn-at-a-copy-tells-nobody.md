# O52: a turn at a renamed copy told nobody

**Seen.** This was left of O33. Ann appended to Bob's file unread, renamed it over another, and rewrote that under a lock.
Bob was not told.

**Cause.** The hub looks for the buried version in the history of the file that is replaced, and a rename over a file copies only content.

**Fix.** Whoever has missed content that came as a copy takes no turn, so the save is a conflict, as it is without the lock.
That ends when a colleague next saves there.

**Test.** `turns::o52_*` and `sequences::o48_*`.

**Cost.** One optional field in a `B` row, and a conflict where L10 would have a notice. The hub cannot find a version by its
operation alone, which a notice would need.
