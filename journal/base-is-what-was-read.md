# A save's base is what its program read

## The problem

Editors load a file, close it, and save an hour later. If the base is the version present at the
save, a colleague's version in between is overwritten with both people online and no warning.

Sync tools avoid this only by being slow to learn. Dropbox's API (`files.stone` in
dropbox/dropbox-api-spec) lets an upload name the `rev` that it updates, but choosing that `rev` is
the client's business, and a missing target or identical content is never a conflict. Syncthing
(`users/syncing.rst` in syncthing/docs) detects only changes made "simultaneously", and picks the
loser by modification time. A mount sees every `open`, so it can do better than a folder watcher.

## The choice

Remember the version last opened to read at each name, by process and then by user. Bases are
operation ids, so a file that goes back to its old content does not make an old base current.

| Base | Scenario tests that fail, of 68 |
|---|---|
| The version present at the save | 11 |
| What the user last read | 5 |
| What the process, then the user, last read | 0 |

## What counts as a read

Each of these was a wrong guess, or a near one.

- **An open for reading and writing** does not count. `r+b` followed by a blind overwrite would
  replace a colleague's save unnoticed. But SQLite opens that way too, so the first real read through
  the handle counts, and so does taking a lock.
- **rsync** overwrote silently in the first test with the real program: it opens its destination to
  read before it replaces it. Ignoring its reads would break copying out with rsync and back with
  anything. So its read advances the user's base, and rsync itself keeps the base from before.
- **git** writes `COMMIT_EDITMSG` blind, so two people committing in turn froze that file. It is
  scratch, and now stays on the workstation.
- **A delete** uses the version present. With remembered bases, `rm -r` of a folder that had been
  read last month would leave conflicts, and a deleted file is in the trash anyway.
- **Emptying a name** first forgot everything read there. The simulator showed an editor then
  overwriting the file's successor, so other processes' records now stay.
- **Processes' records** were first kept only in memory, as if a restart ended every program. The
  chaos run killed the mount alone, and an editor that lived on overwrote seven versions.

## Slow refills and replaced folders

A program that unlinks, thinks for three seconds and creates makes a new file, which had no base. So
did one that renames a new folder over a bundle. A colleague's version went to the trash unseen.

| Option | Why not |
|---|---|
| Wait longer before sending a removal | Any wait can be outlasted, and every real deletion would show late |
| Base the removal on what was read | `rm -r` of a folder read last month would leave conflicts, and a rename has no base |
| Compare in the workstation at the refill | Offline, it has not heard of the colleague's version |

Instead the new file names its predecessor and the base, and the hub looks in the predecessor's history
for a later version by another workstation. If there is one, that content is the new file's version and
the save is a side. A folder's move is preceded by one such check for each path that both folders have.

That looked only backwards. The independent check then showed a colleague's save that arrived after
the refill following the old id into the backup, with no conflict. So the hub keeps a link from the old
file to its successor, and a save says where its program opened the file. If the successor is there,
the save is judged against it. Saves inside a folder that was renamed away still follow the folder.

Only other workstations' versions count, or `mv a b`, an edit of `b` and a new `a` would conflict on a
machine that is alone. A process's base counts as long as it runs. A user's counts for a minute, which
is a guess at the steps of a script; after that, deleting a file is how a person starts afresh.

## Bounds

Dropping a record can only make a save look current, so the bounds decide where overwrites can hide.
One list would let ten 24,000-frame sequences push out last week's project file, so numbered frames
have a list of their own. The drive cannot tell which processes are alive, so when more than 128 have
read one name, the dropped ones are merged into one record with the oldest base. That can make a
needless conflict, but not an overwrite.
