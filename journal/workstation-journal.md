# The workstation's journal: a log in front of SQLite

## The problem

`close` returns only when the save is on disk, so the journal's commit is in the path of every save.
The goals are 1.5 ms for 100 KB, and 1,500 small files a second from one thread: 0.67 ms each, of
which a sync takes 0.1 to 0.3 ms on a quiet disk.

## First: SQLite alone

One transaction for each group of writes, in WAL mode with full syncs. It is in every commit from
6a7bd1d to 101bdd6. The queue is a save's only copy, and SQLite has the longest record.

`strace` showed what a 1 KB file cost: 20 `pwrite` calls and 1.5 syncs. A save touches a row in each
of several key ranges, so each commit rewrote about ten pages. The journal's thread used a fifth of
the process's CPU. A 100 KB save went into the WAL, then into the database, and was deleted a few
milliseconds later.

## Then: append, and fold later

A commit is now one checksummed frame, written over space that its file already has, and one
`fdatasync`. When 2 MiB have gathered, a background thread keeps the last write to each key and puts
those into SQLite. A save that was sent in the meantime never gets there. The thread that handles
`close` commits for itself when the log is free, which saves two wake-ups.

Measured on one workstation with three hub replicas, all on tmpfs, so that this is the software's
cost alone. The machine was busy (load 85 on 32 cores), and these are single runs. The second build
also has the other changes below, and a shared allocator arena.

| Median | SQLite alone (c8857d1) | With the log (1200a61) |
|---|---|---|
| `close` of a new 1 KB file | 0.62 ms | 0.14 ms |
| The whole file: open, write, close | 1.24 ms | 0.54 ms |
| A 100 KB save | 2.8 ms | 1.9 ms |

On the shared disk a bare `fdatasync` took 1.7 to 2.8 ms at the time, and hid most of the difference.

The price is some 250 lines of our own in the most sensitive place. In return, damage in the middle of
the log is noticed: a sound frame after a bad one stops the start, where a bad last frame is only a
torn commit. Damage to the last frame itself cannot be told from that.

A last frame with a wiped header looked like the end of the log, and was dropped without a word. Each
frame is now written with an end mark after it, in the same write, and the next frame overwrites the
mark. A log that has frames and no mark at their end, or a mark further on, is reported and set aside.
Two losses stay silent: a disk that returns its old contents for a whole commit, and one that wipes a
generation's every frame and its mark. Both leave exactly what a crash just before would have left.

## Found on the way

- **Batches of one.** The hub answered faster than one thread could save, so every file had its own
  Raft entry and its own sync here. Batches now go at once for a burst, and then one in 4 to 20 ms.
- **Freed inodes.** A third of the CPU was ext4's `recently_deleted` scan, from making and deleting a
  spool file for each save on a file system with no journal. Small spools are now emptied and renamed.
- **Growing the log in one write** made the kernel cache it in large pieces, and each small commit was
  charged 400 KB of dirty memory. Growing it 16 KiB at a time brought that to 40 KB a file in all.
- **`auto_vacuum = FULL` was a mistake.** Sending a queue of 10,000 saves put 237 MB of pages through
  the WAL, so on a full disk the very act of emptying the queue would have needed space. The database
  now shrinks only once it is mostly free.

## A full disk

This was the first design. [A full disk](full-disk.md) says how it failed, and what replaced it.

Programs ignore errors from `close`, so it must not be the first to meet a full disk. Checking free
space at each write leaves a gap for anything else to fill. Instead a 10 MiB file is set aside. When
the journal meets a full disk it deletes that file, finishes its saves, and has new writes refused
until the file can be made again. If even that is not enough, `close` waits for space.

Filling a 24 MiB disk with small saves showed a trap. They were all sent, but their deletion sat in the
log, which is folded only when more is written, and writes were refused. The disk stayed full for good.
Now the log is also folded while the disk is full, and when a long queue has emptied.

The file was 4 MiB at first, and the log could run 64 MiB ahead of a slow fold. On a busy machine that
left more in the log than there was room to fold: the mount could not restart, or never got its space
back (one run in ten with 10 MiB alone). Commits now wait for a fold that is one generation behind, so
the room needed has a bound.
