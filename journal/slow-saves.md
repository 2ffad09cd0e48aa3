# Slow saves that meet other people's files

This is the design of 8cbe9d0, which [a-save-belongs-to-a-name.md](a-save-belongs-to-a-name.md) replaced. Only the
replay of old log entries still follows it.

A save that leaves its name empty for over two seconds reached the hub as a removal and a new file.
[base-is-what-was-read.md](base-is-what-was-read.md) tells how that file came to name its predecessor.
This page is about what else can happen at the name in the gap.

## The problem

The predecessor was judged in one place: where a save created a file at an empty name. Every other way
to the name had its own patch or none. The manual admitted one of these, and tests written from the
list of ways found the rest.

| In the gap | What went wrong |
|---|---|
| A third workstation creates the name | The refill conflicted with that file only. The save that it had removed unread was shown nowhere |
| The same, and the refilling workstation hears of it | The save was an ordinary one, and named no predecessor. A shell's had no base either |
| A file comes and goes, and the refill is a move | The conflict brought back the earlier file, so readers went back in time |
| The file moved onto the name is not named like a temporary one | It was not judged at all |
| The program had never read the file that it renamed away | It had no predecessor, so a colleague's save stayed in the backup |
| A colleague's slow save has replaced the file, in a folder that is then replaced | Only the old file was looked at |

## The choice

Judging and landing are now separate. Before a save or a move changes anything, the hub finds the
predecessor's unseen content. The operation then lands by the usual rules, in a new file, the name's
occupant or a file in the trash. Last, the unseen content becomes a side of whichever file that was,
unless that file's history has it already. So a new way of landing cannot forget it.

The hub keeps two rows for this, and one looked enough.

| Option | Why not |
|---|---|
| Keep only the name's last file, and judge every arrival against it | The hub could not tell a slow save from an unrelated new file. After `mv cut cut_v1` and someone else's new `cut`, a late edit must follow the rename. A replaced folder has no such row at all |
| Keep only successors, and write one for every arrival | Each creation would pay a read, and a file that leaves two names has one row |
| Remove a name's row when it is refilled | Each creation would pay a lookup, and a move is judged after it has arrived. A row is about as large as the trash mark or audit record that the same operation leaves for good |

The row for a name at first held only the file. One that was moved away and edited came back with
content that the name had never shown, perhaps from another project. It now holds the version too.
That alone took a name back past a save that had followed the file away, so such a save advances it (3d20539).

## Late saves

The independent check then found saves that ended under a backup's name, in 4 of 41 rounds at 55cb1c2.
A program had read the file; a colleague saved slowly, removed the backup and deleted the new file; the
program's save followed the id, and revived `f~`. A save now goes to the last file that succeeded its
own at that name, and a deleted file comes back where the program opened it.

That fix had two faults of its own, both found by the check in its next rounds.

- It first used the place where the workstation saw the file, which is the backup if the rename had
  been heard of while the file was open.
- A file could now get its old name back, so the slow saver's `rm f~` followed the id to the real file.
  A deletion now says where it saw the file. Dropping every deletion whose file has moved would have been
  simpler, but changes what a rename and a delete do; it is dropped only if the file has been deleted
  since its base.

## What a workstation makes of it

When a save of a deleted file goes to that file's successor, the workstation takes the two ids for one, so
that the work queued behind it follows. Rounds with eight times the slow saves found three faults there.

| Fault | Now |
|---|---|
| A queued rename followed to the successor, but the refill still named the old file. It landed clean, and a colleague's save went to the trash with the backup: a silent overwrite | The remembered removal, the open draft and the queued refill follow too (85fe8eb) |
| The old file came back, and was still taken for its successor, so opens gave ESTALE or ignored its conflict | News of the file ends that (b067b82) |
| The name showed the colleague's new file, with content older than this workstation's queued save | The queued save shows there until it is decided (b6bec09, a852cb0, 6b71f35) |

The workstation cannot tell a successor from an unrelated new file. So after a plain rename and a new file
at the old name, its own queued save hides that file too, as it does when two people create one name.
Stating a limit instead would have been simpler, but a program that reloads would have got old content.

A late save could also miss its name for good: the renamer never refilled it, and a third person's conflict
brought the content back. Such a conflict now counts as the file's successor.

## Wrong guesses

- **That a move and its check arrive together.** Two workstations moved one leftover `y@` onto the name,
  and the second one's check took the name back. If the file did not arrive in the same log entry, it
  stays current and the unseen save is the side.
- **That the predecessor is wherever its id leads.** A rename onto a colleague's backup merges into that
  file, and the refill was judged against the backup's content.

## Accepted

In a slow save, the move onto the last backup has gone to the hub as an ordinary save before anything
shows it to be a backup. So two such saves by one user conflict over the backup if a colleague has
replaced it in between. Leaving no base at such names would end that, but `mv render.out render.exr`
looks the same, and would then overwrite a colleague's edit silently. A quick save now leaves none.

Three rarer cases are stated limits, and lose no content: another's backup that replaces the removed file
in the gap; two people who write one leftover temporary file; and an unfinished save that hides a queued new
file. The last was traced after the final runs had begun: `last_at` in the drive's queue should pass over
operations that show nothing.

## Old log entries

These outcomes belong to the third edition of the rules. As a one-off check, the logs of 4,000 simulator
runs with 45,000 slow saves were applied both by 55cb1c2's ledger and by 6b71f35's under the second
edition. Every reply and every row was the same.
