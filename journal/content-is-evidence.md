# A save's content decides whether it is outdated

## The problem

A read is only a guess that a program has taken in a colleague's version. vim's backup, a script's comparison, a previewer and one touched page of a mapping all pass for one.
Release 1 compared the contents afterwards, saw that none of the colleague's lines was left, and only told them. An independent test showed four such ways to replace work ([K1](bugs/K1-a-discarded-read-let-an-outdated-save-commit.md)).

## Options

| Option | Verdict |
|---|---|
| Another process's read moves no base | Every copy out and back would conflict, in every format. It does nothing for vim, which reads the file itself |
| Conflict whenever the old comparison says "undoes" | It says so of `sed` on a line that the colleague added, of `git revert`, and of a flag that two scripts toggle under a lock |
| Grade the content, and weigh that with what the process did | Chosen |

## The grades

`programs/src/undoing.rs` compares the save with the colleague's version and with up to four that its user had before, back to that user's last save.

| The save | Outcome |
|---|---|
| Has lines that the colleague added, or rewrites the very lines that they replaced | It commits |
| Puts back all that they took out, or lacks all that they added and edits elsewhere | A conflict |
| Has its own lines where theirs were added. Or it puts back as many lines as all three differ in, such as a time of saving, and edits elsewhere | A conflict, unless its process has loaded only the colleague's version. Then they are told |
| Is exactly an earlier version | The same, and also spared if its process has a lock and has had no version. `git checkout` relies on what `git status` read |
| Cannot be compared | The colleague is told quietly, even after the saver's own load |

These are only told of: SQLite's commits, a save after a read under a lock or a lock file, `resolve`, `restore`, a publisher's refill, and a save at a backup's name.

The workstation sends such a save on a base that matches no version, so the hub has no new rule. Two attempts at one operation can differ in that, and the hub goes by the first to arrive.

## What we got wrong on paper

- A majority of lines looked like a better test than "all of them". But an honest save puts back every line that names its author, host or path, and those can outnumber a colleague's one-line edit.
- A colleague's change can consist of lines that are common elsewhere, such as a flag turned on. With an author's line put back beside it, that read as undone. A few lines put back now prove nothing if all such changes are kept.
- Splitting only long lines into smaller pieces made a line that crossed the limit look put back. All three files are now split alike.
- In binary data, pieces of two bytes are alike by chance. One in 32 is ignored.
- `resolve --keep FILE` writes through the mount, and keeping one's own side is just an outdated save. It is known by the name of its temporary file.

## Costs

- Undoing a colleague's whole change by hand while also editing elsewhere is a conflict. So is `cat f; echo old > f` without a lock.
- So is changing only the lines that a colleague had added, from a program that had the older version, or by copying out and back.
- Honest turns in Blender now give a quiet notice. Each save changes about 2,400 pieces that hold addresses, and honest and outdated saves both kept 0 to 6 of a colleague's.
- Every replacement of a colleague's version with a history asks the hub for that history, where before only those after a load did. It may read up to six versions.
- A batch waits for its comparisons for as long as one ends every 15 seconds. The limit was 5 seconds for them all, which let a large outdated `rsync` through.
- gzip, zip and Zstandard files are unpacked one comparison at a time, up to 32 MiB packed and 64 MiB unpacked. None of this was timed.

## Left

- An outdated save that changes the very line that the colleague replaced looks honest.
- Nothing is compared if the saver's own user has saved since the colleague did, if the colleague's version is still queued on the same workstation, or if the name stayed empty for over two seconds.
- A restart of the mount forgets who made a lock file, which can only add a conflict.
