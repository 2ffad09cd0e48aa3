# K11, K12, K13 and Y26 to Y29: smaller ways in which a restart showed

An independent test of release 1 found it.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K11 | SQLite called a whole database malformed after a crash | It takes EIO from `read` for damage | A lost connection's reads give EREMOTEIO |
| K12 | A watch on a file heard nothing more | Its inode was dormant, and so was never echoed to | Watched inodes are woken at the first look, which now comes at once |
| K13 | A reader of a replaced, uncommitted save got EIO, as did one in `/.rushes-office` | No other process can find those bytes | The restart is refused, and names it |
| K13 | An open that waited through two restarts gave ESTALE | Each takeover used up its one retry | Its inode [wakes](../handover.md) |
| K13 | `seekdir` gave EIO | Only the last page's places were kept | Up to 65,536 are |
| D120 | A player got EIO if its mount restarted in a cut | The new process had not seen it read | Inherited handles count as streams. An idle one may wait 30 s for its EIO |
| Y26 | A refused restart stalled or ended a recording's followers | Every draft was packed first, which counts as showing its bytes | Nothing is packed or held back until no program is in the way |
| Y27 | A restart brought back a file that a live program had renamed | Each start was taken for that program's death | The program is handed over, and followed again |
| Y28 | Passthrough ended, and a passed frame could not be opened again | The service exited when asked to close a backing that it did not know | It closes any, and inherited handles keep theirs |
| Y29 | A colleague's attribute restarted the mount of whoever copied the file | The name that asks for a restart could be stored | It is neither set nor listed |

**Tests.** `takeover::a_copy_whose_source_*`, `takeover::k8_*` and `restarting::handover::y27_*` cover K13's first row, Y29 and Y27. The others were tried only by the scripts that found them.

**Left.** A watcher can miss changes that a crashed process had yet to echo. The record would need the last change that was echoed.
An `rm -r` that runs through a restart counts as two deletions, since the hub wants one process's operations for one.
