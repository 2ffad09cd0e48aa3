# Silence needs proof

## The problem

No version may be replaced unread without its author being told. At `01544c6b` a notice was given only if a doubt reached the hub. Doubts were kept
by name, and had to be carried through every rename, link, append and refusal, in 48 places. Each new story lost one: [O100](bugs/O100-first-peek-at-a-small-file.md),
O120, O121, O124, O130. The simulator's checker had learnt the same exemptions. Counted without them, 5,000 passing seeds of `calls` took unread work away 554 times with nobody told.

Meanwhile ordinary work had got noisy. Copying 200 folders out and back with rsync, in four turns, gave 600 warnings. `shutil.copytree` conflicted on every file, and so did trimming a movie.

## The rule

The default is turned round. **The hub tells a version's owners whenever another person replaces or deletes it, unless the operation proves that it was loaded.**
Whatever is forgotten or guessed wrong now costs a notice.

- `ledger/src/apply/owners.rs` runs after the verdict. It sees only which versions left the tree and which came, so it covers restores, resolves and any later kind of change.
- `drive/src/state/loads.rs` keeps loads by version. `drive/src/calls/proof.rs` says which count.
- `mount/src/volume/delivery.rs` says how much of a file has reached a program.

The verdicts still go by bases, which are kept by name. The fifth edition's notices stay in `fifth_notices.rs`, only to replay its entries.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where owners are kept | A row for each version, by its operation's id | In the history item: a copy left by a rename names its source only by id, and history is found by file |
| How many owners | Two users of each machine, as any sender differs from one of them | A fixed bound: a log that 200 render nodes append to would drop owners, or warn them all the time |
| What has left the tree | The difference in `store` | A hook in `add_version`, as the prototype had: it misses sides, and moves to a backup's name |
| Backups | Renaming unread work to a backup's name is told at once, and backups then just go | Telling when the backup goes: it needs a flag on the version that must follow it back to its own name |
| How loads are bounded | 262,144 rows of 16, each forgetting its oldest | Expiry by age, which is no bound, and needs a pass over the table |
| One notice for a piece of work | The hub records each file, and the owner's workstation shows them as one | Grouping at the hub: the owner could not find the files, and a wrong guess at a piece of work would be silence |
| A piece of work | One process, or commands with a parent or grandparent in common, within 30 s and until a `rushes sync` | A process group: scripts that run unrelated jobs share one |
| A deletion | Any whole read by that user is proof. A refill of the name must then prove more | The proof that a save needs: deleting frames that one has played twice would warn the renderer |

**What the kernel has only fetched is no proof by itself.** Taken strictly, that would warn after every save by git, Blender, and any program that
reads a large file in small pieces. So there are three kinds of further evidence:

- For reads through the page cache: no more than Linux has counted for the process in `/proc/PID/io` meanwhile.
- For `sendfile`: every page was fetched, and the thread's count rose by exactly the file's size. [W46](bugs/W46-sendfile-is-no-load.md) tried and undid this, as an editor that made a backup then saved its stale
  content. That cannot happen now: a copy moves no base of a process that holds an older version, and a copy to a backup's name is no load.
- For a mapping: the file is over 1 MiB, so that one touch cannot fetch half of it, or its program is listed in `mappers`. git's mapping of its index and a touch of one byte make the same requests.

A program that touches a byte in every 128 KiB of a large mapping passes for having loaded it.

**Trimming.** `ffmpeg -t 2 -i f short; mv short f` was a conflict, as `mv` went by its user, who had only peeked. Letting any peek move a user's base would let `head f; cp ~/old f` through.
So the rename goes by the process that wrote its source. A trim that is written off the drive and copied back still conflicts.

## Wrong guesses

- That rsync only writes its temporary file. Version 3.5 opens it again to set its mode, which passed for reading an older version, and warned from the third turn on. A rename now counts as the later save.
- That a handle's reach could say whether a save keeps the old bytes. It is sticky, so the program that created a database would have "replaced" it at every commit. This was seen in reading; the draft keeps its own.
- That whoever renames a half-written file is the one who deletes its old content. An existing test showed that it is the writer.

## What it gains

Four turns between two machines, with the real programs:

| Work | `01544c6b` | Now |
|---|---|---|
| rsync out and back, 200 folders | 600 notices | None |
| `shutil.copytree` out and back, 20 files | A conflict on each | None |
| Trimming a movie with ffmpeg | A conflict | A version, and one notice |
| Deleting a file never read; appending, renaming and rewriting | Nobody told | Told |

Showing a piece of work as one took rsync's 600 to 2, with the proof by another program's whole read. The mend for its second open took the last two.

## Costs

Not measured; these are counted from the code.

- The hub keeps a row of about 35 bytes for each version, and a notice for each file that goes unread.
- A first read writes one more row on the workstation. One through the page cache reads `/proc/PID/io` twice.
- A colleague's small file stays out of the page cache until a read of it is proved. One that is only ever mapped, such as a plug-in, is fetched again for each process.
- Saves that `01544c6b` had queued carry no proof, so they tell. Its versions name no Unix user, so another user of the same workstation replaces each of those once untold.

## An independent test

On real mounts, with three workstations and second Unix users.

| Tried | Outcome |
|---|---|
| 76 short stories that take unread work away: truncations, holes, mappings, appends, chains of renames through backups' and locks' names, symlinks, folders, restores, stale `uv.lock` files | A conflict or a notice, unless all had been copied, or as below |
| Twenty files at once: offline, across a crash of either machine or the hub, by `restore --at`, `find -exec`, `xargs -P` and `rsync --delete`. Also `rm -r` of 6,000 | One notice each, and `rushes notices` listed every file |
| 36 ways of working, in five turns between two machines: vim, Blender, git with `stash` and `gc`, rsync, tar, cp, Python, ffmpeg, SQLite in four journal modes | No conflict and no notice |
| The same, with two Unix users on each | **Six conflicted,** at a scratch name such as `new` in `ffmpeg -i f new; mv new f`. So did the three of them that were tried on `01544c6b` |

Any removal on a workstation was taken for the first half of a save, and held all its users to what they had known at that name. Now a user who is done with a file of their own
frees the name for the others, as a colleague on another machine does. Removing somebody else's work frees nothing, nor does a rename to a backup's name.
One of the six then gave a needless notice: a script that renames its output into place while it still has the input open. Probably its reads were counted only at its `close`; that is not traced.

Still silent, each by the rule as it stands:

- After one peek, four `dd` runs that each overwrite a quarter, or truncations that each cut under half. Each is what a database's commit looks like.
- Appending far more than a file held, and reading only that: it is half of the version.
- Deleting or replacing what its own author copied to a backup's name, such as `take2`, or renamed there before saving another `take`.

A rename with no such save was silent too. That file is now no backup, and its author is told.
