# An import that catches up

A show moves in while people still work on the old server. A second `import` refused every file that had changed there, and `--overwrite` also replaced newer work in the drive.
Renamed shots were doubled, deleted ones came back, and a `chmod` was missed.

## What is remembered, and where

| Option | Verdict |
|---|---|
| An attribute on each file | It goes with a deleted file, which would then come back |
| A record in the destination | Any workstation could catch up. But it shows in the show, names what was private, and can itself conflict |
| **A table in the workstation's data folder** | Without it an import is a first one, which replaces and trashes nothing |

A table belongs to the source's path, the source folder's inode and birth time, and the destination's id. The path alone was the first design. With it, the next camera card in the same slot would have
trashed the last one's clips, and replaced those with the same names. For the same reason each row has the identity of its folder: a mount point that is not mounted need not be empty.

## Who decides

Comparing sizes and times and then renaming would race with a colleague's save, and would miss an edit that keeps its time. Reading the drive's file, to get a base as a program does, would fetch all that is
to be replaced, and would pass for having seen it ([T4](bugs/T4-import-overwrite-silent.md)). So a row has the content's root and the version that the import made. A replacement or a deletion names the present version if that
has the same content, and otherwise the remembered one. The hub then commits it, or makes an ordinary conflict.

## Being killed

A row says "brought" only once the hub has the file. Before a rename the row has what is intended, and the next run believes that only if the name has that content.

The first version recorded moves after they had all been made, since a move that is found again does no harm. `scripts/checks/importing.py kill` showed that to be wrong. If the source moved the folder once more before the next run,
the drive had it at a name that neither side knew, and the import took its files for deleted in the drive. Each move is now recorded before it is made.

## Owners and rights

The report groups items by owner and by access list, so a million files give a few lines. Closed folders above the source are named and not refused, since every home folder would be refused.
NFSv4 and SMB lists are named and not judged. No such share could be mounted where this was written, so only the POSIX lists have been seen to be named.
A private source that the importer owns counts as asked for: the last release imported a `mktemp -d`.

## Small files

4,000 files of 128 bytes to 32 KiB, in 40 folders, on a machine whose cores compilers also wanted. These are single runs of the test build, which is barely optimised, so only their ratios count.

| | Naming 2,000 files | The whole import |
|---|---|---|
| Each read back and renamed through the mount | 6 s | 20.7 s |
| The workstation reads them back, and asks the hub for 256 moves at once | About 1 s | 10.7 s |

The code before it took 15.9 s when fully optimised, of which naming was two thirds. Linux lets one rename go on in a folder at a time, and each synced the journal.
The second row also has three smaller changes, which were not timed alone: workers take turns among folders, a new folder is not asked for each name, and a copy is made with its mode.

What is left is the copy through the mount, at about 2 ms a file. `--jobs` 8, 16 and 32 took the same 9.5 to 11.4 s, so it is not waiting for syncs. The folder bucket spent 2.5 ms of the kernel's time on each file.

A move that the hub is asked for passes by the rules about what a user knew. The first version therefore made a new file where a rename makes a conflict, which `truthful::import_tells_the_author_*` caught.
A name at which the user has a base now goes through the mount, as does any file that the workstation could not name.

Fully optimised, `scripts/checks/importing.py time --files 4000` gave these files a second, on twelve cores of that busy machine. The two builds took turns.

| | A first import | Again, with nothing changed |
|---|---|---|
| Before | 247, 291, 208 | 30,900, 33,800, 26,100 |
| Now | 470, 482, 383 | 10,100, 10,700, 10,400 |

So the goal of 1,000 is missed. The next step is to hand small files to the workstation together, as their names now are. A second import is slower than it was, as it reads each file's owner and access lists, and its record.
