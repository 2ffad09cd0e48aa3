# Software that lives on the drive

## The problem

A studio tried to keep its tools on the drive. Two desks that imported one Python package together made a conflict of 40 of 40 `.pyc` files, all with equal bytes.
After that `rm -r` failed, and `pip install --upgrade` stopped half way. micromamba could not install Python, since ncurses has both `2621A` and `2621a`. `ln`, `cp -al` and `os.link` failed.

## Bytecode

| Option | Verdict |
|---|---|
| Only make one file of equal bytes | Not enough. A `.pyc` holds its source's path, which differs by mount point. After an upgrade each machine renews it, and those are edits |
| Keep every `*.pyc` local | Some vendors ship only `.pyc` files, beside where the sources would be |
| Keep the `__pycache__` folder local too | The drive has no local folders, and anything else that is put in one would silently stay. As a shared folder, its deletion is also what clears every machine's cache |
| **Keep `__pycache__/*.pyc` local** | Chosen. `local-names` takes `FOLDER/NAME` |

Three things were not obvious:

- Python writes `m.pyc.140234…` and renames it. With only the last name local, each module would still cost a save and an item in the trash.
- pip renames `__pycache__` aside before it deletes it. A local file that has no local name is otherwise taken for a refused save, and is rescued to the top of the drive.
  So the folder's name decides only whether a *new* file stays. What has stayed is known by its own name.
- A `.pyc` that an earlier release committed would be renewed by every machine, as conflicting edits. The rename over it is now a deletion and a local file.

## Equal new files

Read-only files already had such a rule, for git's objects, but it made a second version. That outdates the first author, whose next edit then conflicts with bytes equal to their own.
So the second file is only noted in history. Its operation is a base until the next version, as it already was when two machines made the same rename.
Deleting by that base needed a rule of its own, and tells the first author, whose file it also is.

The hub does not know the names of locks, so the workstation says that a new file may be a duplicate. It does not for a lock's name, or for a file that it has locked.
The simulator's checkers passed unchanged.

## Letter case

Every name on the hub and on a workstation is found by a key, which is the name folded. About 60 places make one, from a folder's id and a name and nothing else.

| Option | Verdict |
|---|---|
| A row for the project, looked up at each place | Each place needs the folder's ancestors, which an offline queue, a lost hub and a purge do not always have. A machine that has not heard of the setting has other keys than the hub |
| A flag in each name | Every source of names must set it, and a name that goes to another folder must lose it |
| Keep folded keys, and escape the second twin's name | Which is second depends on the order of arrival, offline too |
| **A mark in the folder's id** | Chosen. A key stays a pure function of a folder and a name. No row, message or queue changed, and a folder that is made again after the hub's loss has its case with it |

The mark is four bytes. Two are at positions where every released workstation had the top byte of a counter, so no drawn id has it. The few ids that the hub makes by hashing have it once in 2³².

The price is that a folder keeps its case for life, as on ext4:

- Changing an empty project replaces it. Queued work lands in the new one by the rule for a folder that was made again. A *folder* that was made offline before the change stays case-insensitive.
- A folder cannot move between the two kinds of project. Allowing it when it has no twins would need a scan of any size in one step of the log, and would leave a case-sensitive folder in a project that Macs use.
  So it gives EXDEV. We guessed that `mv` would then copy, and fail at the twin with the source whole. It renames each file instead, which keeps their histories, and left the second twin behind.
  The mount therefore looks for twins first, and gives EPERM if there are any. With EEXIST, coreutils 9.1 sometimes said that it could not overwrite a file that did not exist.

Paths that are compared without their ids needed the project's case: `release p/d` would have released `p/D` too, and `admin break` could have ended the wrong reservation.
While the bucket is away, lock files are leased by their folded path, so `a.lock` and `A.lock` then exclude each other. That errs on the safe side.

## Links

The mount makes the copy from its own `create`, `copy_file_range` and `close`, so every rule about locks, quotas and borrowed blocks applies unchanged. It does not open the source as a program does:
that would fetch its first block, and linking a sequence would be read ahead as if it were played.

The setting is a hidden extended attribute of the project's folder. A row beside the quota would have needed its own news, its own question after a gap, and a record on each workstation's disk for use offline.
