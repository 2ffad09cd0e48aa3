# W109: an old log passed for a later one

**Found by** an independent test of clients.

**Showed.** An old `-wal` that `rsync -ru`, `install` or an SMB client put beside its database undid a colleague's commits, untold.

**Cause.** A journal was taken to have brought its own time if it was saved over a millisecond after that time. Any slow `close`, `chmod` or rename passed.

**Fix.** That guess has gone. A version that begins as a journal records when it arrived (`Purpose::Journal`), through renames and copies too. Only an earlier time is its own.

**Test.** `databases::outdated::w109_nor_*`, which failed before.

**Cost.** A new value in the hub's rows and in the queue. A journal that an earlier build saved counts as having no time, [as in W106](W106-later-log-of-a-copied-database.md).

**Left.** An old log that was given a later time before it came, as by a plain copy elsewhere, is stopped only if [its bytes rule it out](W91-old-journal-rolled-a-database-back.md).
