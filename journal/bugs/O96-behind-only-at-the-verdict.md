# O96: a user with an outdated save in the queue was not yet behind

**How it showed.** `calls` 400281447. One program's outdated save was queued, by which its user first knew the file. Before the hub answered, another
emptied the colleague's version that it had open. That save later committed with only a notice.

**Found by.** The simulator.

**Cause.** An owner fell behind only when the mirror changed or a verdict came.

**Fix.** It also does when a save that leaves out the mirror's version is queued.

**Test.** `renamed_unread::o96_*`.
