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
| Has the lines or words that the colleague changed, and takes none back | It commits |
| Changes the very words that they did, has some of their changes and not others, or is another text altogether | The colleague is told quietly |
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

## The second attempt

A tester hid an outdated save behind today's date (Z73), and a review found that the manual had been weakened to match: the comparison called four doubtful cases honest, so after the saver's own load nobody was told.
Now only a save that shows the colleague's work is silent. These were added.

| Case | Evidence | What failed on paper |
|---|---|---|
| Both set a date, a time or a counter | Up to four such lines are left out, and the rest is graded again (`undoing/stamps.rs`) | Calling every partial undoing outdated. By its lines, that is just an honest save which puts back its author's name |
| Both made another change alike | If the earlier version is not the saver's, it has none of their names, so putting back as much as is kept is outdated | Doing so for one line among many. A current frame or a selection comes back by chance |
| Both changed one line | Its words show whether the colleague's are kept or put back (`undoing/words.rs`) | Counting words. `0.5`, `1.5`, `0.7` put back a zero |
| A line stands where theirs was added | It commits if it has all their words, or all but one of a long line. If it has few of them, and its user has read an older version, it conflicts even after its own load | Any likeness. `edited by ann` is as like `edited by bob` when it is outdated as when it is an edit |
| The saver has saved since the colleague | The save must undo the colleague's and that one, which must still have had their work | Either comparison alone. With only the second, which was built first, taking back one's own large edit conflicted (Z160) |
| The name was empty for a while | A workstation remembers the last colleague's version at each name that it knows | |

A save that follows its own process's, or is made under a lock, is not compared with a colleague's earlier version, so autosaves cost nothing more. Any other save within 256 versions of a colleague's now asks for the history and reads up to six versions.
Honest turns at one word, such as a counter without a lock, now give a quiet notice. So do those in a format that names its author's machine.

Two faults of the first attempt were found meanwhile. Content made a conflict at Blender's scratch name, which brought [O146](bugs/O146-leftover-scratch-file-froze-saves.md) back. And `tar` names its user in every header, which outweighed a kept line (Z124).
A tester then broke three of these changes within half an hour. The exemption for scratch names covered `sedan.obj` (Z164), so it now needs the version to be unread. Any shared text excused a binary file, even a date,
and keeping three quarters of an added line excused two like rows of a table (Z165). Both are now weighed as above.

## Left

- An outdated save that changes the very words that the colleague did looks like an honest one, so they are only told.
- An honest edit of a short line that they added conflicts if it was copied out and back. A save that deletes all that they added, and edits elsewhere, conflicts too (Z124). Each has the calls and the bytes of an outdated save.
- Nothing is compared if the colleague's version is still queued on the same workstation. After the saver's own later save, content can only make a conflict: the colleague's version was replaced honestly, so they get no notice.
- A restart of the mount forgets who made a lock file, which can only add a conflict.
