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

The first answer had the new file name its predecessor ([slow-saves.md](slow-saves.md)). Now
[an empty name keeps its last version](a-save-belongs-to-a-name.md), and the refill is judged against that.

A process's base counts as long as it runs. A user's counts for a minute, which is a guess at the steps of a
script; after that, deleting a file is how a person starts afresh.

## Bounds

Dropping a record can only make a save look current, so none is dropped: see [bases-on-disk.md](bases-on-disk.md).
