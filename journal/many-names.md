# A desk that has seen millions of names

## The problem

Three things on a workstation grew with every name that it had met. Single runs of 01544c6b, on ten busy cores:

| | Cost | Cause |
|---|---|---|
| `find` over 2 million names | 1.3 GiB, a restart of 14 s, 264 CPU s for a second pass, and a `stat` stalled for 3.1 s | The whole view was in memory, a tenth was evicted in one call, and every name listed became an inode |
| One cold frame of 100,000 | 1.3 s and 9.3 MB | A lookup fetched its whole folder |
| A pin of 300,000 files, with a save a second | 35% of a core | Each change walked the whole scope again |

## The view

| Option | Verdict |
|---|---|
| A row for each entry, and one for each name, read when needed | Not built. A start checks every row of the database, and a listing would be a query for each name |
| Never record a scan | Not built. A program could then be shown something older after a crash, and no walked tree would work offline |
| Load and unload whole folders | Not built. One folder of 100,000 would stall everyone |
| **Compressed pages of 64 entries** | Built. Memory keeps about 30 bytes a name. A changed entry gets a row of its own, as before, so a save rewrites no page, and an older view needs no conversion |

Past 150,000 files the kernel is told to drop those that it met first. A walk of over 100,000 names is a *scan*. Its folders leave the view first, and after 15 minutes in any case.
It is given no inodes until it looks at a file, and only it waits for its listings to be synced. Making its folders stale instead was rejected: `rushes sync` lists every stale folder again.

## One name

In a folder of over 10,000 names that was never listed, the hub sends 512 entries around the name, from 128 frames before it. The next stretch is asked for as lookups near an end.
Fetching the rest in the background was rejected, as 80 desks would still pull 750 MB. Smaller folders are listed whole, so that they work offline as before.
A stretch is never mixed with older entries. So after a restart such a folder is listed whole, and that cost is left.

## Pins

The drive says which names have changed, and a review looks only at those. A new folder is walked by itself; one that leaves, or a reconnection, still walks everything.
New blocks go in a short second list in the cache. The check for lost copies used to start afresh after each review. It now goes round in slices, so a large pin notices a lone loss within ten minutes, where an idle one took two.

## Measured

[The manual](earlier-figures.md#many-names) has the runs beside 01544c6b, on an idle machine. These are single runs of `rushes lab bench names` on a shared one, whose load varied:

| `797e11be`, at `--names 2000000` | | Goal |
|---|---|---|
| After two scans: memory; restart | 197 MiB; 0.46 s | 300; 2 |
| The second scan's CPU; the longest wait beside either | 35 s; 60 ms | 30; 50. **Missed** |
| The same with a `du` over the tree, run by accident | 66 s; 249 ms, in 261 MiB | |
| A pin of 300,000 files, with a save a second | 3.2% to 3.4% of a core, and 397 MiB | 2%. **Missed** |

That pin was also 10 s behind after its first 20 saves, and 0.05 s after the next 20. The rest after its first walk is the likely cause. Neither that nor its CPU was traced.

The changes were not each timed alone. A first scan took 36 to 43 CPU µs a name before the table remembered empty folders, and 24 after.
A second scan of a tree that fits the view costs 2.6 times what it did, and so does `ls -l` after a stretch. The first decodes pages that used to be in memory, and the second pays for the listing that the open was spared.

## A second look

Random changes were compared between two real mounts, through cuts, kills and lost feeds, in a folder of 10,100 files and in a pinned tree. The pages gave no wrong answer. Three other things were wrong:

| Fault | Mend |
|---|---|
| After an absence, a name in a stretch that another file had taken kept its old size in the kernel | The whole listing reports it as a change |
| A pinned or reserved file in such a folder could not be saved offline through a temporary name | Its folder is listed whole |
| A pin of 270 files was 15 s behind after a reconnection. Its rest, ten times the last review, counted waiting for the hub | It rests only between whole walks, by its size |

Four changes for speed were timed only together, in single runs on a shared machine: a listing goes on from its last seat, pages share a zstd context, a full page is not packed again,
and a folder's few bases are read once. A second `find` over 200,000 went from 2.1 to 1.6 CPU s, and `ls -l` of 100,000 from 1.0 to 0.68. Taking in 256 entries at a time, not 512, went with them,
and the longest wait fell from 36 ms to 18 and 37.

The manual's later figures include other work on the whole process. Memory after two scans has risen from 197 MiB to 296, which was not traced.
About half of a pin's own CPU is the check for lost copies. `ls -l` after a stretch still pays for the listing that the open was spared; together they take what they did.

## Wrong guesses

- *Inodes are most of a scan's cost.* A flat profile suggested that. One with call graphs showed 38% in asking SQLite for the bases of each new name.
  Skipping that in one rule only moved the query to the next. The table now remembers that a folder has no rows.
- *Large rows are harmless beside small ones.* Two thirds of that query's time was in `pread`, probably because SQLite reads a whole page's row to compare its key.
  Every lookup of a base pays that once the view is large. A table of their own for the pages was not tried.
- *A scan's folders are those that were listed ahead of it.* The ones that it reached first then passed for folders in use, and pushed real ones out.
