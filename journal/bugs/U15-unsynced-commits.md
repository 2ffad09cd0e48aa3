# U15: commits that SQLite neither synced nor unlocked left the database in a crash

**Showed.** With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, 50 commits were still unsaved after 45 seconds. A crash or a clean stop of the mount left them in history as unfinished, and programs went on without them.
In `WAL` mode they were only in the log, which a start drops, so they were not even kept.

**Cause.** The mount learnt of a commit from an `fsync`, an unlock of the database or an unlock of its `-shm` file. Such a connection makes none of those.

**Options.** The plan was to make a conflict of whatever a start finds unsaved. But a busy connection is usually in its next transaction by then, so that side would be half a transaction, and a start would have to apply a journal that
may itself lack bytes. It would also make a conflict of every crash in mid-transaction. Keeping a whole snapshot aside at each commit avoids both, and costs as much as saving it.

**Fix.** By what the connection does show:

| Journal mode | Sign of a commit | Outcome |
|---|---|---|
| `DELETE`, `TRUNCATE`, `PERSIST` | It wipes the journal's header, empties the journal or removes it | Saved before that call returns |
| `WAL` | It writes to the log | Saved within a second, as with ordinary locking |
| `MEMORY`, `OFF` | None | The draft's row says that it was written with no journal. A start makes that a conflict |

**Test.** `databases::unsynced::u15_*`, which failed before.

**Cost.** Each such commit is now a version and waits for the disk, as it does with ordinary locking. In `MEMORY` and `OFF` modes a crash in mid-commit is a conflict whose side is half written, as the file on a local disk would be.

**Left.** A crash within a second of an unsynced commit in `WAL` mode loses it, as a power cut does on a local disk.

## Release 2: a start replays the log

**Showed.** An independent test lost 12 to 15 of 30 committed rows in a crash of the mount alone, and nobody was told. A node that was stopped within that second left without them.

**Fix.** A start applies the log's commits to the database's last save (`workstation/src/interrupted_logs.rs`). Two things make that safe.

- The draft's own bytes are never used, since a crash may have torn them. So the database is saved before its log starts again, and is always its last save and its present log.
- A power cut can leave a log that is older than the save, and its pages would corrupt that. So the draft's row says which commit the save has, and which log is the latest.

A machine that waits for the hub [commits each transaction](../waiting-in-one-place.md) before it returns.

**Rejected.** Saving at every commit would cost a sync each, which is what such a connection has asked to be spared.

**Test.** `databases::unsynced::u15_logged_commits_*`.

**Cost.** A sync each time that a log starts, and with `synchronous=OFF` a version.

**Left.** If the name already shows a colleague's version, the last save's content is not at hand. The commits of that second are then lost, and their author is told.

## A colleague's version at the name

**Fix.** A database's draft now remembers its last save that the hub has, from its first lock and from each verdict. A start applies the log to that, and the result is the side of a conflict.
Holding the staged snapshot instead would have kept its bytes on the disk for as long as the connection is open.

**A tester then found** that the last connection removes the log before it unlocks, and a crash between the two lost the commits (Z103). The database is now saved before that unlink.

**Test.** `u15_logged_commits_are_a_side_*` and `crashes::z103_*`, which failed before. `u15_a_desks_clean_stop_*` covers what the first fix left untested.

**Cost.** A database's row is written once more for each commit while it has a log. With `synchronous=OFF` its last close saves a moment earlier.
