# A full disk: room that the journal owns

## The problem

The journal kept a 10 MiB file, deleted it when the disk filled, and otherwise waited for space. Three
things went wrong.

- A program that keeps the disk full takes the 10 MiB first. A colleague's next save is news that must be
  on disk before it is shown, so every call on the mount waited, past SIGKILL.
- A queue of small saves that had filled its own disk could neither drain nor restart. A fold was one
  transaction, and the database shrank only by `VACUUM`; both need room in SQLite's log.
- With no descriptor left, opening the next log file was taken for a broken disk, and ended the process.

## Where to keep the room

| Option | Why not |
|---|---|
| A larger file | Whatever is given back to the file system is the other program's |
| Blocks allocated past the end of `queue.db` | Each checkpoint truncates the file, which gives them back |
| A rollback journal, which does not truncate | The drive reads rows on a second connection during a fold, and that needs WAL |
| Free pages, made by inserting and deleting | An insert uses the free pages first, so adding one MiB means writing all twelve |
| **Rows of zeros in the database, and allocated blocks in the three logs** | Chosen |

Only the last was built; the others were ruled out from how SQLite is known to behave. Deleting the rows
writes few pages, and frees room that only the database can use.

Two more rules were needed. A commit to SQLite's log succeeds even if the main file cannot grow, and then no
checkpoint ever does. So `max_page_count` allows only as much growth as `fallocate` has just granted. And
a fold that does not fit is halved until it does, deletions first. It is marked done by its last part, and
replaying it after a crash gives the same rows. Shrinking is `incremental_vacuum`, 128 pages at a time. An
older database is converted by one `VACUUM` once its rows take under 32 MiB.

## When even that runs out

Room is finite and colleagues' news is not. Showing news without recording it would let a restart show an
older version. So news is sized first: a listing that does not fit fails, and changes wait with the
drive offline, which every rule already allows for. A commit that still finds no room goes back to
waiting without holding a lock, and programs that need it get ENOSPC.

## Descriptors

Counting drafts' files would miss sockets. The kernel always gives the lowest free number, so one `dup`
tells how full the table is, and a draft is refused in its last quarter.

## Wrong guesses

- **Keeping SQLite's log is harmless.** It still held the page that says how far the fold had got, so an
  older copy of `queue.db` passed for current. An existing test caught it. One more empty transaction now
  follows each fold.
- **An entry takes 512 bytes.** Extended attributes can make it 128 KiB, so news is encoded to size it.
- **Sending always frees room.** 23,765 saves of 10 bytes filled an 80 MiB disk and were all sent, and left
  60 KiB free: an entry of the view is larger than the operation that made it. A long queue now stops while
  1.5 KiB a save is still free. Empty files are not counted, and 28,333 of them still leave that disk full.
