# No replacing without inspection

**The problem.** A replacement is whole when its program closes its last descriptor or exits, and half when it is killed. FUSE's flush says neither, so the mount reads `/proc`. Where Linux forbids that, it guessed,
and five bugs were those guesses: [W4](bugs/W4-fragment-becomes-the-version.md), [W33](bugs/W33-doubtful-emptying.md), [W41](bugs/W41-exit-from-a-second-thread.md),
[W65](bugs/W65-kill-after-the-main-thread-left.md) and [W75](bugs/W75-exit-unlocks-before-it-closes.md). Each had been narrowed, and each had an argument that the rest could not be. All took for granted that such a process must be served.

| Option | Outcome |
|---|---|
| More signs: pending signals, the main thread's flags, the exit status through a pidfd | What 01544c6b did. It needs Linux 6.15 and a parent that waits within two seconds, and says nothing of duplicates |
| Save a hidden program's replacement only at the release (on paper) | No half is published, but a `close` that has returned is not yet on the disk, which breaks never-dropped |
| Refuse it every change (on paper) | Needless: new files, appends and changes in place are saved however the program ends |
| **Refuse `--allow-other` without root, and refuse a hidden program the emptying** | Chosen. The error comes before anything has changed |

The start checks the two capabilities that are used, `CAP_SYS_PTRACE` and `CAP_DAC_OVERRIDE`, since root in a container may lack the first. An emptying reads one link in `/proc`, and only if the file has content.

**What the refusal cannot reach.** The plan was to delete all handling of hidden programs. But two kinds replace a file without emptying it themselves.

- In `program > f` the shell empties the file, and the program hides afterwards. Failing its `close` would break `sudo command > f`.
- One removes or renames the file, and makes it again. Refusing the second step would leave the name empty, which is worse than the risk.

For those, a thread that Linux flags as signalled counts as killed. That is wrong only towards safety: a threaded program that exits with the replacement open can have it kept as unfinished, and is told.
Their `close` stays doubtful, which is what is left of W4 and W33.

**Cost.** A machine with several users needs root. On a personal mount, a program that makes itself undumpable cannot overwrite in place.
OpenSSH's SFTP server is one, by its source; it was not run.

**Tests.** `cut_short::inspection::*`. The two refusals fail on 01544c6b. The rest pass there too: they show what a root mount, now the only kind for several users, gets right.
