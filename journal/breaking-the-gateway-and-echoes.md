# Trying to break the gateway and echoes

A model that had written none of them tried these, and reviewed the checks that had changed with them.

## The changed checks

| Change | Verdict |
|---|---|
| The visitor's reels are no sequence | As strict |
| The guard lets a user create where another had emptied the name | Right: [others start afresh](../docs/semantics.md#the-base). A process's own base still binds |
| A save at a name that work had left is its maker's | Too wide: it held after the work had come back and been taken again, so one user's load could excuse another. Narrowed |
| Any backup of work that was set aside just goes | Too wide: a file that its author has only renamed is no backup. Narrowed. **An older excuse still covers the first name that it was given** |
| A slow `reserve` may have extended the last reservation | Too wide: it held for another scope, and for a command that began after the end. Narrowed, with a test |

The narrower checkers found no fault in 6,000 seeds of `calls` and 500 each of `editing` and `crowded`, from 900,000,000. The narrower audit ran only on doctored records.
Two first attempts raised false alarms. In `calls` 800013707 work came back and its loader replaced it, and in 800044069 the renamer was another user of its author's machine.

## Faults

| Fault | Now |
|---|---|
| An `add` that failed after joining was taken up by the next, whatever its token. The login got the first token's user and rights | Only the same token takes it up |
| Adding a removed name advised `--name`, which `add` lacks | It also names the machine to revoke |
| A revoked person's page said only that saves wait | It says why. Their saves are still accepted, and `remove` keeps them |
| One frozen mount stalls everyone's new sessions | [O133](bugs/O133-a-frozen-mount-stalls-gateway-logins.md) |
| Stale saves of several files through one `.smbdelete` name also conflict there | Left. With a name each, they do not |

## What held

- **In mid-save:** `password`, `remove`, a killed session, and SIGTERM and SIGKILL of the mount, Samba and the gateway. Each left the last save, and the half as unfinished. With the peer killed, the save completed.
- **Identity:** three people on one connection, logins such as `root` and `rushes-ann` beside `ann`, a name added again, and a revoked person's open file.
- **56 stale saves,** in eight styles, after writing streams or renaming by case. All conflicted. Finder information and resource forks followed renames.
- **Echoes:** 800 random steps beside programs that read, listed and ran the files gave no wrong answer. Replaying inotify's events, or those of `rushes changes`, gave the final names.
  A program wrote in a folder through 75 renames of its parent. An SMB watcher's stale save conflicted.
- **Absence:** a mount was paused for 18,000 new files and a restart of the hub. inotify and `rushes changes` reported every one.

An SMB client that watched a tree heard nothing of a colleague's new file two folders down. The manual now says so.
