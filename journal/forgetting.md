# What the hub forgets

## The problem

Each save left 402 bytes of rows for ever, even once its version had expired: the version, its verdict, its owners, an audit record and a log position.
A deleted frame also left its file, its mark in the trash and what its name remembers. A million saves a day is 1.5 TB of rows in ten years.

## The sweep

A round of the collector begins one, once a week, so a studio that keeps everything forgets nothing. The leader searches its own view, and proposes only what it finds.
Each replica looks at those rows again. Scanning inside the log entries, as a purge does, would have put every row through the thread that applies.

The options in this table were reasoned. Only the last column was built.

| Rows | Rejected | Built |
|---|---|---|
| Verdicts | A mark below which all is done. A disk from a backup can hold an operation below it that was never sent, and would lose it | A bit for each sequence number. One sweep sets it, and a later one deletes the verdict, if its sender has renewed its span in between. A repeat is answered as done. Conflicts and refusals stay, but a refused lock is judged again |
| Positions | Deleting those below every hold. An old disk then shows a position that the hub cannot place. "Lost" raises a false alarm, and "known" hides a real loss | 32 bits of each hash, 256 to a row |
| Versions | Deleting every expired row. A kept version would lose the time at which it ended, and `restore --at` would find a neighbour | A history keeps its first item, and the one after each that is kept. They are marked as expired, and stand for the gap |
| Deleted files | Leaving no trace. `restore --at` would bring a folder back without them, in silence | Each folder keeps up to 128 stretches of time in which it had such files, and refuses those times |
| The audit | A term of its own | Saves and deletions go with their versions, renames and attributes with their files. Access and administration stay |

A late edit whose name remembers a forgotten version still follows the rename, into a conflict. An edit of a file that is wholly forgotten makes a new file.
That takes a laptop that was given up, an old disk, or a program that has had the file open for longer than the trash is kept.

## What stays

Four bytes for each log entry, and a bit for each sequence number. So the goal of nothing is missed by that much, on purpose.
Deleted folders, notices, conflicts' verdicts and what the former names of live files remember also stay.
The test `expired_saves_and_files_leave_only_bits_and_half_a_hash` bounds a save, or a frame's creation, rename or deletion, at five bytes.
