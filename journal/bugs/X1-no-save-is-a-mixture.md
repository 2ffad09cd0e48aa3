# X1: an outdated save in place mixed two versions

**Showed.** A program loaded a file, a colleague saved it, and the program opened the path again and wrote its new index and header in place, as USD does.
A draft grows from the newest version, so the save had the colleague's bytes with the program's index. That became a conflict's side which was neither person's work.
If the program had first read 88 bytes of header, it became the current version, and nobody was told.

**Options.**

| Option | Why not |
|---|---|
| Grow the draft from the version that the program holds | A read through that handle would go back in time, and the version may have expired |
| Refuse the `open` | At the open it is not known whether the program will reload, lock, append or truncate |
| Always make a conflict | The side is still a mixture, and the program believes that its work is saved |
| Refuse the first write in place | Chosen. The program still has its work, and can reload or save elsewhere |

**The rule** is in `programs/src/rules/mixtures.rs`. It covers `write`, a truncation to any other size but zero, `fallocate` and `copy_file_range`.
It is asked until it first says yes, so a handle that has written in place is never refused.

**What "loaded" had to mean.** The first design took any process that was behind and had read the file. Two cases broke it on paper.

- A process that had only *written* the older version holds it just as well. It is refused too.
- A tagger that reads a header and patches it counts, after its own save, as having had all of that version. After a colleague's save it would have been refused until it restarted.
  Letting any peek pass would bring the fault back, since USD reads only a part of a large file. So a process's record now keeps the most that it has really had of any version, across its own patches (`most_held`).
  Reading that much again lets it patch. This changes no base, so it cannot turn a conflict into a commit.

The first build took the creation of a file for a patch, so its creator held nothing and was not refused. A stricter test of notices showed that.

**Edges.**

- A write at the very end is an append, since SMB clients and `tar -r` append so. If the same handle is then refused, what it added is kept as unfinished, and is no version.
- Stores through a mapping reach the mount only at write-back, when no program hears an error. Refusing them would destroy them, so they always make a conflict. That side can be a mixture.
- Two replacements look like writes in place, and the first build refused them: Samba cuts a resource fork back to its header, and a renderer may write over its own earlier frame. Both are judged as before.
- Writes under the file's exclusive lock, and SQLite's, are judged as before.
- A save by another program of the same user on the same workstation refuses nothing. A local disk mixes those too.

**Left.** A record keeps no count of bytes once half of a version has been read. So a process that read all of 3 MB, and then 3.1 MB of a version that has grown to 12 MB,
is refused until it reads half. Nothing is lost. Mending it needs that count in the stored record.

**Tests.** `mixtures::x1_*`, in `drive` and end to end.

**Cost.** One more call under the drive's lock for each write that is not at the end. A program that overwrites a whole file without truncating it now gets an error where it got a conflict.

## Stores through a mapping

| Option | Why not |
|---|---|
| Refuse the mapping | FUSE has no request for `mmap`. Only direct I/O refuses shared mappings, and the mount allows them for the whole connection. The program may also be about to reload through it |
| Refuse the write-back | The stores would be destroyed, and only an `msync` would hear of it |
| Lay the stores over the version that the program had | They arrive as whole pages of the colleague's version, which the program has mapped and may have read |
| Say what the side is | Chosen. It holds what the program saw in its memory, and what a local disk would have made the file |

The user is now told that their side is a mixture, and to save again under another name. The test is `mixtures::x1_a_mixture_that_a_mapping_*`.

## A lock excused every write in place

**Found by** an independent test of release 1. A program that loaded a file, and locked it after a colleague's save, could patch that version unread, and its side was nobody's work.
Over SMB, another program's peek made such a mixture the version.

**Fix.** A lock excuses only a handle that has read under it. The mount reports the first read after an exclusive lock even if the handle had read before, since reads are otherwise reported only as they double.

**Test.** `mixtures::x1_a_lock_excuses_only_*`, which replaces a case that asserted the old outcome.

**Cost.** A process that wrote or read all of an older version, and patches under a lock without reading, gets ESTALE. Each exclusive lock but SQLite's costs one more report of a read.

The audit's cases of a lock with no read expected the write to go through and conflict. They now expect ESTALE, and then the conflict of a whole save, as its other cases do.
