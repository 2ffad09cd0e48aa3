# Telling watchers of colleagues' changes

## The problem

Watch folders, `inotifywait` and SMB clients heard nothing of other machines. Linux raises inotify's events only for system calls, and none of FUSE's
notifications raises one in a watched folder. So a helper process repeats each change through the mount, which says that it is done and does nothing: an *echo*.

## Which inode an echo touches

| Option | Verdict |
|---|---|
| The file's own | Not built. While the helper has it open to write, `execve` of it fails with ETXTBSY. A late `rmdir` would kill a folder that had come back |
| **A stand-in, that no lookup by another program can give** | Built. Only an inode whose own watchers must hear plays itself: a folder, or an outdated version, which is reached through a folder that only the helper sees |

The kernel has one entry for a name, so a stand-in displaces the real one. A program that opens a new version before its echo sees "(deleted)" in `/proc/self/fd`,
as after any invalidation. One that enters a new or moved folder before its echo can get ENOENT or the old path from `getcwd`, for the length of the echo. Hiding a change until its echo
would prevent both, but a slow helper would then hold back what programs see.

The helper's calls are real, so on a bare mount point or a later mount they would be carried out. Device numbers are reused, and a descriptor kept open would make `umount` fail.
So before each call it looks up an impossible name in that very folder, and goes on only for an errno that no one but its own mount gives.

## Who is watching

FUSE is not told of a watch. `/proc/PID/fdinfo` lists them.

| Option | Verdict |
|---|---|
| Echo in every folder that the kernel holds | Not built. 10,000 frames cost a mount 3.1 CPU s echoed and 0.56 not, and every desk would bear the side effects above |
| **Keep a change until a look at `/proc` that began after it** | Built. Nothing is missed however seldom it looks, so looks can have a budget |

A folder that was never listed is not in the feed, and nothing shows a new watch on it. So looks follow the kernel's meeting such a folder, at doubling intervals, and its first listing
tells of what was committed since the watch can have begun. That compares the hub's clock with the desk's. Deletions and renames in that gap are missed.

Single runs of `rushes lab bench names`, on a shared machine with about 600 busy processes. [The manual](earlier-figures.md#many-names) has an idle one's.

| Change | Before | After |
|---|---|---|
| A look that finds a new watch is not charged to the budget: a new watcher's first event, median | 1.2 s | 20 ms |

## Wrong guesses

- *A cap on the pause between looks is harmless.* Beside several labs a look took about 50 ms, so one each 3 s was half of all that a pinned desk did. Each mount was reading every other node's sockets,
  which is quadratic on a gateway. Rushes's own processes are now skipped, as are those that have not run since the last look.
- *A full queue needs listings to be compared.* Folding each name's changes into their sum bounds it by the number of names, with no second mechanism.
- *A watch on a file cannot be served,* since each version has an inode. But a file may have a second name, so the echo opens the watched inode under one.
