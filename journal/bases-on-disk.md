# Bases on disk, and markers

## The problem

At 8cbe9d0 bases were in two bounded lists in memory. A base that fell out made its program's next save look
current, so one `grep` over 120,000 files let an open editor overwrite a colleague.

| Option | Why not |
|---|---|
| Larger lists | Any bound can be outrun, and memory grows with it |
| Treat a forgotten base as outdated | Every save after a scan would conflict |
| **Keep them all on disk, behind a cache** | Chosen |

The first two were not built.

## The choice

There is one row for each name, in the workstation's journal, with every process's and user's base there.

- **The cache** holds 16,384 rows, which is a few looped sequences. It also remembers that a row is absent. An
  unchanged row is not written again, so replaying a sequence writes nothing.
- **Reads** use a SQLite connection of their own, so none waits for the journal's log to be folded in (5b5beab).
  A row that cannot be read ends the process: going on could overwrite a colleague.
- **A popular name**, such as a LUT that every render reads, would make its row grow for ever. Past 64 records, the
  oldest processes get rows of their own. Such a record has missed what happened to the name since, so it counts even
  while the name is empty. That can make a needless conflict, and never an overwrite.
- **Pruning** removes only what can never count again: the bases of ended processes, and expired misses. A pass goes
  128 rows at a time, as each step holds the drive's lock. It asks after processes between steps, because reading
  `/proc` for a process that is inside a call to the mount can wait for that very lock. A user's base is never pruned.

The simulator's cache holds two rows, so nearly every base there comes from the disk.

## Markers

Saves of different files do not wait for each other, so a small `DONE` overtook its frames. Ordering all saves would put
a 100 KB one behind 5 GB. So only a marker waits, for the earlier changes in its folder and one below (27e1778).

- It does not wait for held saves, since a reservation can last for weeks.
- A new empty file is a marker unless its name is that of media, a lock or a temporary file: an empty frame is a claim,
  which other machines must hear of at once. It stops being one when it is filled or locked.
- A marker can follow another in one batch, so many markers cost one round trip.
