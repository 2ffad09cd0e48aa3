# A commit costs what it changed

## The problem

Since [D2](bugs/D2-deduplicated-against-lost-blocks.md) a receipt looked for every block of its file. One changed byte of 2 GiB cost 2,748 requests, and
a 2 GiB recording that synced every 16 MiB cost 178,803. `admin verify` read a 256 MiB recording's blocks nine times over.

## Options

| Option | Outcome |
|---|---|
| Marks in the bucket for whole subtrees | What D2 removed: a loss that nobody had noticed passed for archived |
| The author lists the blocks that it brings (on paper) | The store would vouch for a list, and a mistake in the author's memo would commit a file with a gap |
| **The store compares the save's tree with an earlier version's** | Chosen. It opens no subtree that both have, and leaves out only what it has seen under the base |

The hub checks that the base is an unexpired version of that file, and not one that another machine's office has yet to upload. If it is not, the author
asks again, for the whole file. An office's receipt names a base in the same way, or a recording would stay quadratic wherever there are four machines.

Such a version is committed, and **not archived** until a walk has found every block. A save that inherits under 24 MiB, and a whole copy, get that walk at once, as before.

## When the walk runs

"When the file is quiet" was the plan. Reasoning showed two faults: a database is never quiet, so its staged saves would pile up, and a recorder that syncs
just less often than the quiet time would be quadratic again. So a version waits a second for each 32 MiB of its size, or until someone asks, and its walk takes all
of that file's versions with it. A file then costs a bounded rate of lookups, and one that grows is walked at sizes that rise geometrically.

Walks that name one *survey* share what they find, block by block and subtree by subtree. `admin verify` is one survey. The store remembers a million findings, about a terabyte,
so a block that two distant files share can be read twice. An exact set for 60 TB would take over 2 GB.

## A second quadratic cost

Each save of an open file offered all of its index blocks again, one for each 256 data blocks. That shows only past about 10 GB, and was found by reading. The draft now remembers those of its last sealing.

## What it costs

- An edit of a large file can commit over a block that the bucket has lost. Its base lacks that block too. It stays unarchived, its author keeps its bytes, and offices are asked for the block.
- `status` shows such a save as not archived for that delay, which is nearly two hours for 200 GB.
- Copying or renaming a whole large file over another still looks for every block.

## Measured

[The manual](earlier-figures.md#large-saves) has the runs. LAN-first, the recording took 9 to 14 requests a MiB at 128 MiB and 13 to 14 at 512, against 15 to 17 and 36 to 37. Archiving the changed byte
then took the 692 to 696 requests that its commit used to. One run at 1,152 MiB, on a shared machine under a load of 40, did not end within the 70 s that it was given.
