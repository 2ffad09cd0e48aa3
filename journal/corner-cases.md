# The corner cases of saving

**Problem.** The manual's page on saves was the rules' specification, and had grown by a clause for each bug. A review found that no artist could follow it past its first screen.

| Option | Verdict |
|---|---|
| Shorten the sentences again | That is how the page became unreadable |
| Explain every clause with an example | The clauses alone came to 2,900 words, and most concern one odd order of calls |
| Delete the clauses | Whoever changes `programs` or `drive` needs them, since each answers a bug |
| Split them by reader | Chosen |

[When two people save one file](../docs/saves.md) now goes by what an artist sees. [What programs can rely on](../docs/semantics.md) has the rules, promises and limits that a programmer needs.
This page keeps the full rules as they stood at `970b66c2`. A **lasting** name is any that is neither temporary nor a backup's, and **the wait** is the two seconds for which a deletion or a rename is kept back.

## The base

Programs save names, so Rushes checks names, however a program saves and however slowly. A save's **base** is the version that its program
knew there. It commits if that is the name's last version, and no conflict is open there. The base is the first of these that exists:

1. What the process, or else its nearest ancestor, first read, last loaded or last saved there. A shell has none.
   `mv new f` goes by the program that wrote `new`, if that has read the present `f`.
2. Likewise for its Unix user on this workstation, leaving out previewers.
3. "No file", if it or its folder was found missing: for that process always, ahead of step 2, and for its user for
   ten minutes of the mount's running.
4. The version present.

A **load** is reading half of a version, or as much as was read of the old one if that was less than half of it. No open, lock, append, rename or copy to a backup is one.
Copying the whole file with `sendfile` or `copy_file_range` is a load,
except for a process that holds an older version.

| Case | Base |
|---|---|
| Appending; replacing a symlink or a lock; writing a never-read file under one's own or an ancestor's exclusive lock | The version present |
| Writing a never-read scratch name beside its file, such as `shot.blend@` | The version present |
| Beginning a log by appending, or with an empty file after a rename | The version that was taken away, unless the process had read an older one, or written one other than by appending |
| A process takes `NAME.lock`, and then looks for `NAME` in vain | "No file" |
| Writers of one open file know different versions | None, so a conflict |
| A symlink has taken the name, has been replaced, or leads elsewhere | What the process knew of the file that the name led to before |
| rsync reads what it will replace, or only compares, as in a dry run | Unchanged, for its user too |
| A colleague deleted the file | A process that read it conflicts. Others start afresh |
| It was renamed | Kept at both names, unless the new one is a backup's. After a minute, its user may start afresh at the old one |
| Another folder took its folder's path | What was known at that path |
| The process itself renamed the file or its folder away, and the file is still there. Neither it nor an ancestor has a base at the name, and its user has only ever written there | The version that it moved, whose owners are always told. So people can publish, or rotate a log, in turns |

## Changes in place

A change in place keeps the rest of the version that it opened. So a process that has read or written an older version, and has not loaded a colleague's later one,
gets ESTALE at its first `write`, `fallocate`, `copy_file_range` or truncation to a size other than zero. Nothing is changed, and `rushes status` says why.
Load the file again, or save under another name. A child that has not read the file goes by its ancestor.

| Not refused | Outcome |
|---|---|
| An append or a replacement, which includes an unread [render](../docs/pipelines.md#render-farms) and a resource fork over SMB | It is judged by its base. If the same handle is then refused a write in place, what it added is kept as unfinished |
| A handle that was opened before the colleague's save arrived | It still has the older version, so its save is a whole side of a conflict |
| A write under an exclusive lock on the file, or by SQLite; or by a process that has read as much as it ever had of the file | After any read it commits, if it replaces at most half of the file unread |
| Stores through a mapping, of whose refusal no program would hear | A conflict. Its side has the colleague's version with those stores in it, and you are told so |

## Who is told

A version's **owners** are whoever saved it, and the owners of anything that they appended to, patched or renamed without loading it.
The hub tells them whenever a colleague replaces, writes over or deletes it, by `restore` and `resolve` too. Each SMB client counts as a colleague of its person's other clients.

**Only the saver's own read buys silence.** The saving process, or an ancestor that is no shell, must have read half of that version, and have had no other version of the file.
A deletion, a `restore` or a `resolve` is also silent if any of that colleague's programs has read or copied all of it. So is a new file that the deleting process makes at that name after [the wait](#renames-and-deletions), if it had loaded what it deleted and no other version. Appends and SQLite's commits take nothing away, and are silent.

Where the work was probably seen, the notice is a **quiet** one. It raises no pop-up, and a day's are one line in `rushes status`:

- Another of the colleague's programs read or copied all of it, as with `cp` out and back, and they had read no older version since they last saved the file.
- The saving process loaded it, but had had another version, as an editor that reloads has.
- After any read, a part was changed in place. Once the patches in a row have replaced over half of the file unread, the notice is an ordinary one.
- It was replaced from another SMB client of its own person.
- It passes for a backup only by a number, as `take2` does. Blender's `shot.blend1` just goes.

Content can disprove any read. A save gives an ordinary notice if it puts back an earlier version, or has none of the lines that the colleague changed.
Only the blocks that differ are fetched for that. If they come to over 8 MiB, their ids are compared in place of lines. A comparison that takes over five seconds gives a quiet notice.
An outdated edit of a file that is compressed as a whole cannot be recognised, so it is silent if its own process has read the colleague's version and no other.

A read by a previewer or its children proves nothing, nor does one by rsync unless it copies the file out. Nor does mapping a file of up to 1 MiB, except by a listed program such as git or Blender.
Nor does playing a large frame at 400 MB/s or more, as the kernel may serve that [unseen](../docs/security.md#passthrough). The player still has that version as its base, but if you then replace or delete the frame, its author is told.
Empty files and backups just go, so renaming unread work to a backup's name is told at once. A file that its author has only renamed is no backup, nor is one that was copied or moved to a name such as `take2`.

One piece of work, such as an `rsync`, an `rm -r` or a script, gives one notice, however many folders it spans. `rushes notices` lists every file.

## Renames and deletions

1. **An edit follows a colleague's rename** while the old name stays empty. Otherwise it conflicts with the file there.
   If its program saw the name empty, it stays there: as a new file if its base was the last version, or else as a conflict.
   So does a save at a temporary name, or one whose steps may have been meant as a move. Of those you are told.
2. **A save follows a colleague's rename of its folder,** unless another file has its old path. After `mv cut old; mv new cut`,
   a late `cut/index` conflicts with the new one, and a late `cut/notes`, which the new folder lacks, goes to `old/notes`, and you are told.
   An open file goes with its folder.
3. **A deletion never follows a rename.** The file stays, and you are told. So it is if a colleague has moved a folder above it, and then
   nothing is moved out of that folder either. A rename within it follows while its old path stays empty. A lock file that you made still goes.
4. **A rename to a free name moves the file,** with its history and newest version. You are told if that is a colleague's which had not reached you. A rename over
   a file, or onto a name where the program has a base, is a save there. So is one that [claims a lock](../docs/semantics.md#locks).
   A colleague's content still counts as theirs, and the rename as no more than a peek at it.
   A rename to an empty name that differs only in its numbers is a move, unless it puts your own file in place of a version that you had missed, and have deleted or put aside. That conflicts, offline too.
   If that version got a lasting name, it conflicts only if the renaming program had an older one, and your file is newer than what it missed.
   A file that a program renames away, loads and renames back is only moved.
5. **A queued save stays where you made it** until the hub has decided, whatever colleagues do to its folder.
6. **A refused rename is reported, and nothing lands on what it left.** A new file there conflicts, and a new folder
   becomes `cut (user)`. A rename is refused if its reservation has ended, or its folder has merged with a colleague's files.
   A new file that is itself late does take its new name, as a conflict.
7. **Nothing follows into a project where you may not write.** Your save stays at its path, and you are told.

A save keeps a colleague's changes to mode and extended attributes, unless it changed them too.

An unlink or a rename waits two seconds to be sent, and four more after a crash. If the name is refilled by then, colleagues
get one new version and never find it empty. It follows a colleague's rename only if one program made both steps, and the old file got no lasting name.
A place in the file's own temporary folder, such as a Mac's `f.sb-…/`, is not lasting.
A rename stays a move unless it is to a backup's name or a temporary one. The program that refills `f.hip` may also use `f.hip.in`.
If it has had the file, it may use a name that recalls it, such as `backup/f_bak1.hip`; any beside it, if it only wrote it; and any at all, if it wrote the new one first.
`rushes sync` waits it out, but not for a refill that is still being written.
The release of a lock in that folder waits too, unless the step's process or an ancestor had an exclusive lock, or another process refills the name.
Then the wait is cut to 100 ms, as it is by a SQLite commit or a lock file's removal there, or by locking the renamed file.
Creating a file where a symlink was ends the wait, so that name can be found empty until the file is saved.

## Backups that programs make

A backup is a file renamed within its folder to its name plus `~`, a number up to 99, or `.bak`, `.backup`, `.old`,
`.orig` or `.prev`, which may also replace its extension; or shifted along, as from `x.blend1` to `x.blend2`.

If the name is refilled during the wait, the backup is a copy: history and conflicts stay at the file's name. After the wait that
still holds for a name that ends in `~`. It also holds if the program has read or saved the file, and either the name ends in a
number or the new content is ready in a temporary file. Any other rename is a move.

If a program that has read or saved the file is killed during the wait, or its workstation crashes, the file stays too, unless
its backup has been changed, moved or deleted.

A backup reaches colleagues with the new version, unless its name is temporary, the new content takes over 30 seconds to
write, or its own blocks take over two.

| The name holds | The backup |
|---|---|
| An earlier backup or copy of that file | Replaces it, whoever made it |
| An empty file, or one that you have read | Replaces it, as any save would |
| A colleague's other, unread work | Is left out, and you are told |
| The same, but its content is in no history, or the wait ran out | Is an ordinary save |

## Several writers

A **writer** is one `open`, with every process that inherits it. While it is replacing a file, that includes opening it again, write-only, through `/dev/stdout` or `/dev/fd`. Other such opens to write get EBUSY, unless they empty it. Writers of one file on one workstation see each other's
writes, as on a local disk. A writer is **replacing** the file from when it empties or refills it until its next save.

| When | What happens |
|---|---|
| A writer saves | That is a version. Only the same writer can supersede it before it is sent |
| A writer saves while another is replacing the file | The version is the last save with its own changes, and none of the other's |
| A writer empties or shortens a file in which another has unsaved changes, or writes over them after emptying it | Those become a version first. So the lines of a rotated log are in its history, though a copy has only the last save |
| A writer writes in place over what another program is filling from nothing | That one's own content is a version too |
| Writers change the same bytes in place | The later write stands, as on a local disk |
| Two replacements cross | Each is a whole version. A last one has what a local disk would hold, if that differs |
| A replacement is cut short | The other writers go on without it. Its own `fsync` fails with EIO |
| A process with nothing unsaved is killed | Nothing |
| A child that was writing is killed | It cuts the replacement short, unless the writing goes on, or the opener finishes it: see below |
| An opener that has written nothing is killed | Its job's output is saved. If the opener was a shell or had run other commands, only the job's `fsync` saves it |
| The opener empties the file and closes it, and a child then writes | One replacement. Until then `rushes sync` fails, and names the file |

An opener that is still running finishes its child's work if it has written too, and is no shell. SIGTERM counts as
stopping a helper if anyone has written after the child, if the child is a fork that runs no program of its own and is no
foreground subshell, or if it is a background job of a script that has written. In a bash script that is itself in the
background, a job counts only if the script had gone on by the job's first write, or ends without waiting for it.

## Locks

- A lock passes on, and the removal or rename of a lock file or a locked file shows, only after the changes made before it directly in
  that folder have committed. The next holder sees them. It does not wait for saves that were made before it was
  taken and are [held](../docs/semantics.md#reservations). It does wait for one that was [set aside](../docs/troubleshooting.md) in that folder, or made under it in that project.
- The end of an exclusive lock saves what its process has written to that file, also through a mapping, or in place through another open. Close or sync anything else first.
- Until it has passed on, the lock is still this workstation's, and can be taken again at once. If it has been here for a second and a colleague is waiting, the next lock
  lets them in first. One that must not block, or whose uploads are failing, gives them up to 2.7 seconds, which is too short if its saves take longer to commit. A new lock waits for its file's own
  saves to commit; `LOCK_NB` and `F_SETLK` give that 3 seconds, and then fail with EAGAIN.
- A shared lock is kept for 20 ms after its program unlocks it, so that a run of database queries asks the hub
  once. Another machine may get EAGAIN meanwhile.
- A dead machine's `flock` and `fcntl` locks lapse after 20 seconds. Its lock files stay until someone deletes them.
  A lock ends within 5 seconds if its holder's access is withdrawn. One that has lapsed, or that the hub has lost, is taken again if it is free, and you are told.
- An exclusive lock that is made shared lets others in as a release does. SQLite's stay exclusive until it lets go.
- Locking a handle whose version has been superseded fails with ESTALE, and so does one whose file a colleague has
  deleted or moved out of sight. A handle that has seen and written nothing moves to the newest version instead, if it
  can only append, has emptied the file, or is write-only on an empty one. So open, lock, append works for a shared log,
  unless another handle here has the same draft open to read or update. A handle that holds a lock never gets ESTALE for one that is no stronger.
- `exec 9>job.lock; flock 9; echo $$ >&9` works between machines. If another machine keeps it from the lock, its
  emptying of the file is not saved.
- A holder may unlink the file that it has locked, and the next creates it again. One that has read the old file must read the new one before it writes.
- Waiting for a lock can be interrupted. A deadlock of `fcntl` locks within a machine gives EDEADLK; one between
  machines is not detected. `F_GETLK` reports a colleague's lock as covering the file, with no pid, except to Samba.
- A lock follows its file's rename. If the new name is a backup's or temporary, and the old one is refilled within two seconds, its holder has both locked.
  If it replaces a file that a colleague has locked, both locks stand, and the next locker waits for both.
- `flock` on a folder holds on its own workstation only, as Linux does not tell the mount of it. Saves that clash under it are conflicts. Lock a file in it.

## Smaller cases

- A killed program's temporary file that is named after another, such as `.shot.exr.Xy12zQ` or `shot.blend@`, is also kept in that one's history as unfinished.
- A side's name gets `, side` added if a real file has that name. A conflict at a name that is empty brings back what the name last showed.
- If a file was renamed and then deleted, a colleague's edit brings it back at the name where they opened it. After a refused rename, deleting the file under the name that it never got is dropped.
- A reservation does not follow a rename that saves its scope as a backup, or over a file that is reserved already. Its name stays reserved, and what the holder next puts there becomes the scope. If they delete folders above it too, new folders of those names take their places, and only the holder may move a folder to one of those names.
- A renderer's empty frame is a placeholder even just after the old one was removed, and having claimed a frame, a machine may join its conflict. Emptying a file is an edit, as is an empty save on a base.
- In an outage, a temporary file's `close` waits under `--wait-for-hub` too, so that its rename need not hold the folder.
- A lock file that is made and removed unsent goes straight to the trash, unless it is empty. So does a temporary file that another program deletes.
- An open database keeps its journals if it or they are renamed. A file that was taken for a journal is an ordinary one as soon as it is given anything else before a journal's header.
- If the main database is on another disk and the mount crashes in mid-commit, the next start completes the drive's part, provided that the transaction changed the main database and nothing has since.
- A pin or a warm order keeps a folder that is deleted and made again. If that new folder is renamed, or a file is renamed over another, it follows until something takes the old name. If its folder is moved aside, replaced and then deleted, it goes to the one that replaced it. A conflicted file comes with its sides.
- A reader of small files, up to 512 KiB, has their neighbours fetched too: at most as many bytes again as it reads, and 1 MiB. A folder's first listing also brings those of the small folders below it.
