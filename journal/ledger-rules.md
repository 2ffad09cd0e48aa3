# The hub's rules: keys, waits and collisions

## Keys and rows

The hub must take 20,000 commits a second with 10 million files, on one thread and a B-tree, where
the cost of a commit is mostly the pages that it dirties.

- A live entry is stored under its folder and folded name, and its id points there. A listing is
  then one scan. Storing it under its id would make a listing one random read for each file.
- File ids were first planned as 128 random bits. That scatters two of a new file's rows over the
  whole tree. They are instead a random incarnation and a counter, as operation ids are, so a batch
  from one workstation appends in a few places.
- A repeat needs its first verdict, not its first reply. So only the verdict is stored, and the
  entries in a reply are read afresh. A workstation never gets old state under a new position.
- Rows keep their fields by position. Creating 102,400 frames in one folder, with 20-byte names,
  wrote five rows for each:

| Fields | Bytes of keys and rows for each file |
|---|---|
| By name, as messages are | 884 |
| By position | 537 |

The price is that a stored field can only be added last. The test against stored bytes guards that.

The trash is one mark for each deleted file, and one for each folder on the way down to it. A list
by time would have been simpler, but showing one small folder's trash would then scan the studio's.

## Held is not an outcome

A save in someone else's reservation, without a receipt, or without access is neither committed nor
refused. Refusing would drop a save, and a conflict would freeze the holder's file. So nothing is
recorded and the workstation keeps it.

That makes batches dangerous: the next save names the held one as its base, and would be judged
outdated. Whatever shares a file, a name or a folder with a held operation therefore waits too.

## Collisions

| Collision | Result | Why not the other way |
|---|---|---|
| An edit and a delete | The edit is current and the deletion is a side, in either order | If the first to arrive won, a deleted file would have no name to show its conflict beside |
| Two folders with one name | They merge, and the second id becomes an alias | Work queued under the second id must still land |
| A rename onto a file that its author never saw | A conflict, as if both had created the name | A refusal would leave a program's finished output under its temporary name |
| A file and a folder with one name | The second takes a spare name, and its author is told | Neither can be a side of the other |
| A new file that arrives after its reservation | It is created, with the same content as a side | An empty current version would look like a damaged file |
| A resolve that picks a side | The new version keeps that side's operation id | With the resolve's id, the author's program would conflict on its next save |

## A wrong first guess

The first version made "rename away, then refill" one operation, with the backup and a consumed
source inside the save. It needed a search of history for the backup's content, and checks for
three files in one step. The drive never needed it: it takes the unsent rename back, and the file
never leaves its name. The backup is now a save of its own kind, which is dropped where it would
conflict, since its content is in the original's history. The types of the first design are in
commit 617e7cd; its rules were removed before they were committed.

## A file created too late

A side needs a file to stand beside, so a creation that arrived after its reservation's end was at first
both version 1 and a side. That committed what the promise says must not be committed.

An empty version 1 would show colleagues a file that nobody wrote. A spare name would make it an
ordinary file, and no conflict. So the entry has version 0: it holds the name and the sides, and
programs see no file there, which is what was there before. A resolve that chooses no side trashes it
with its last content, so that everything in the trash has something to restore.

Log entries from before this rule name the first edition of the rules, and replay as they were applied.

## Placeholders

A farm's machines each create an empty frame to claim it. The first rule was that a placeholder yields to any content. The model
check broke it in four calls: an editor renames a file away, creates it empty, closes it and writes on an outdated base, and the
colleague's version goes with the backup. So a placeholder is transparent. Content that arrives over one is judged as at an empty
name, against the last real version.

## One notice for a render

A notice for each frame would bury the user, and one for each folder for ever would hide the next render. The hub keeps when it
last told each user about each folder. That notice covers the frames that they had there by then, whichever machine of the farm
replaces them, for a day.

## What a restored folder brings back

`rm -r` reaches the hub as one deletion for each name, just as yesterday's `rm` did.

| Guess | Fails when |
|---|---|
| Everything ever deleted there | Always: it was the fault |
| Deletions within some seconds of the folder's | A script deletes a file and then the folder; a large folder takes minutes |
| Deletions by the process that removed the folder | A file manager runs for weeks |
| **That process's, since it last came back to list the folder** | Chosen. It errs only if a program deletes a file and the folder within a second |

The workstation names the first operation of that run in the folder's deletion. Whatever is left out stays in the trash.
