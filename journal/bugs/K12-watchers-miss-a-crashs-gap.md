# K12: watchers miss changes across a restart or a crash

An independent test of release 1 found it. A watch on a file heard nothing after a restart. A watch on a folder missed up to 61 new files if the mount crashed while it was catching up.

**Cause.** A successor had no inode for a watched file that nobody had open. And a change reached the disk before it was echoed, so the successor found nothing new in it.

**Fix.** A watched inode is woken. The drive hands over each change to something that is watched, ahead of its row, and the mount takes those back whenever it has nothing left to echo. A successor echoes the rest, with each file as it is by then, so half a file still gets no `CLOSE_WRITE`.

**Test.** `unnoticed::k12_*` and `handover::k12_*`.

**Cost.** Two entries in the record for each watched change. A watcher may hear a change twice after a takeover.

**Left.** Only the last 65,536 are kept, and none for a watch that the mount has yet to find.
The script that found it passed twice. In a third run, with an unoptimised build at a load of over 300 on 32 cores, one of four watchers still lacked 181 of 210 files after 20 seconds. Whether those were late or lost was not found out.
