# Testing that released data still opens

Tests against stored bytes covered single records. They did not cover what holds the records: redb's
and SQLite's files, the queue's logs, spool files, the cache's file names, or a backup's parts. Nor
did they show that these still agree with each other after a crash.

So a script works in a lab with the released binary, kills it mid-work, and packs the disks (60 KB).
Tests start today's binary on them. Building the old commit in each test run would need no archive,
but takes minutes, and ties the tests to that commit's dependencies still building.

Two things in the data belong to the time and place of its making.

- **Certificates last a year, and reservations 90 days.** Re-signing them in the test would replace
  the very bytes under test, and a false clock for every process of every run is fragile. Instead the
  archive was made once under a clock sixty years ahead. The price is that the hub's time stands
  still in these tests, so they cannot watch anything expire.
- **Addresses** are in the Raft membership and every enrolment. Each test takes a network namespace
  of its own, and uses the archive's.

The first archive had no unfinished draft, though the script seemed to leave one: a shell's `>&3`
closes a copy of the descriptor, and that is a save.

## Saves that the release had published

An author keeps a save's staged bytes until the store has its blocks, and seals them again if the
holders are lost. New cuts and the picture codec gave another root, and the first answer was a step in
the changelog. A machine that is killed takes no steps. So it was tried in a lab: 8cbe9d0 saved noise, a
v210 movie, a DPX and a sparse edit of a stored file, every node was killed, and the new binary started.

| What 8cbe9d0 had done | Then lost | Before | Now |
|---|---|---|---|
| Committed on the office's receipt | The holders, and the author's cache | Unreadable, and retried without end | Archived in 70 s |
| The same, but the reply was lost | The same | **Unreadable, though `sync --archived` succeeded** | Archived in 1 s |
| Committed on the store's receipt, reply lost | Nothing | Whole, but uploaded twice | Not changed |

In the second row the author sealed the save anew and sent it again. The hub answered from memory, for
the old root, and the author then watched the new one.

`staging/src/released.rs` and `format/src/released.rs` freeze the old cuts and the old choice of
compression. A snapshot from before a restart that has an unarchived root is first sealed that way, with
its blocks discarded. If the root matches, that is how it is sealed, both to commit and to archive. Asking
the hub to swap one root for another would need no frozen code, but the hub cannot check that two roots hold the
same bytes. The trial costs one more pass over such saves after any restart.

A later change of the cuts, the tree, the picture encoder or Zstandard's output must do the same. The test
that archives the released render from staged bytes alone would not notice a change to today's way.

The 70 s are a minute's patience with the holders, and 8 s to learn that nobody has a block. Files used to
spend those 8 s in turn, and now do so 32 at a time. Only the first row has a test; the others were run once each.

## A release whose commits wait for the bucket

e083d0a1 commits nothing while its store is stopped, so stopping the store no longer leaves a render that only its office has.
An `upload-limit` of one byte a second does. It also lets the first block of a smaller save through and holds the rest.
The store is then paused under one last change, which only the replicas' logs have.
