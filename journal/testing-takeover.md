# An independent test of takeover

`scripts/checks/takeover.py BINARY` crashes and restarts the mounts of four desks for 35 s, under 40 programs.
Each row is one run of a debug build, on loopback and a very busy machine.

| Run | Restarts | Crashes | Reads | Saves (EIO at a crash) | Locks held | Longest pause: restart, crash | Result |
|---|---|---|---|---|---|---|---|
| `--seed 1` | 30 | 5 | 7,190 | 789 (15) | 128 | 0.79 s, 0.54 s | Fails: finds 1 to 3 |
| `--seed 2 --crash-share 0 --passthrough all` | 41 | 0 | 7,068 | 818 (0) | 125 | 0.56 s | Passes |
| `--seed 3 --crash-share 0.35` | 32 | 7 | 7,031 | 818 (23) | 131 | 0.99 s, 0.69 s | Fails: finds 1 and 2 |
| The defaults, after the mends of [takeover](takeover.md), on a quieter machine | 36 | 6 | 7,487 | 853 (20) | 129 | 0.23 s, 0.15 s | Fails: find 1, as 12 holders got EIO on a handle that had been open to write at a crash |
| The defaults, with [a mend of find 1 that was taken out again](bugs/W118-crash-under-a-redirection.md#a-handle-that-had-not-written) | 23 | 5 | 7,063 | 763 (20) | 108 | 1.32 s, 0.54 s | Passes, as do `--seed 2` and `--seed 3` with `--crash-share 0.35` |

There was no wrong byte, second holder, half file, hang, or failed call at a restart.

## Finds

1. **A crash breaks a handle that may write but never has.** After `exec 7<>f` and a crash, `read` and `close` give EIO and `fstat` ESTALE.
   The manual says that a file that is read goes on. Its lock does stay held until it is closed.
2. **A wait for a lock on such a handle fails.** `( flock 9; work ) 9>>lock` gets EIO, and unless it checks, works beside the holder. With `9<lock` it waits on.
3. **A redirection can succeed and not be saved.** If the crash falls between the command's `close` and the shell's, `{ cmd; } > f` exits 0 and `f` is old.
   By hand, the bytes were in history as unfinished, with a notice. The script met it once.
4. The manual differs in three small ways. A `WAL` connection dies of SIGBUS, not EIO, with its commits intact. An idle SQLite connection that has committed refuses a restart. A small recording does not, and carries on rightly.

## By hand, with no find

| Under | Tried, once each |
|---|---|
| Restarts | git, vim, ffmpeg and rsync across 42 of them; a killed writer or child; a failed read in a replacer; unlinked, renamed, sparse and shared drafts |
| Crashes | Saves by backup, unlink and rename; renaming half a file after a further restart or crash; a SQLite transaction; a recorder; changes and a holder's death in the gap; the third crash |
| Both | Stale editors; the hub away; a lapsed lock that a colleague took; a replaced program run from the drive; replaced 9 MiB frames with `--passthrough all`; a watcher of deletions; a recording's follower; a revoked desk; an ephemeral node |

Whether the kernel really served those frames was not checked. Two trials hung by the tester's mistake: a child closed an inherited descriptor on a paused mount. Both passed without that descriptor.

Not tried: a mount without root (`/dev/fuse` was root's alone), cut links, Samba, a full disk, a change of release, an older kernel, a crash during a restart, and git, vim, ffmpeg or rsync across a crash.
