# Programs outlive their mount

## The problem

A crash or restart of `rushes mount` broke every open file and working folder on that desk for good, and so did every upgrade.
The kernel keeps a FUSE connection for as long as any process has its descriptor. But a trial on a toy server had shown that keeping only the descriptor is worse than losing it:
the next process numbers inodes afresh, and every reader gets another version's bytes.

So a launcher keeps the descriptor together with a record in memory, and the mount appends to that before each reply that relies on it.

## What is recorded of inodes

| Option | Why not |
|---|---|
| Everything about each inode, so that it goes on as before | Eleven fields change in a dozen places. One that was missed would serve a draft's pages as a version's |
| Nothing, with a new FUSE generation for each process | A `FORGET` for the old inode lowers the count of the new one, which has the same number |
| Nothing, with new numbers for ever after | A file's first inode has its `st_ino` for a number. Without that, each `stat` is a second request |
| Dropping all names by the kernel's epoch (Linux 6.16) | It takes their paths from working folders |
| **Numbers, counts and names. A file's inode then serves only the handles that were open** | Chosen. Any other request gets ESTALE, and the kernel looks the path up again |

A count can only be too high after a crash, which keeps one number out of use. Entries are written with `pwrite`, once for each entry to the drive's lock. A mapping would have saved
those calls, and counted towards the process's memory. The record is shortened on another thread, by folding it, so the inodes are not locked for that.

## What a crash leaves behind

- **The echoes' helper.** It tells watchers of a colleague's deletion by calling `unlink`, which its mount only pretends to carry out. A successor would have taken that for a real one.
  The helper's process is recorded, and its changes are refused.
- **Threads inside the kernel.** Dropping a name waits for the requests in its folder, and cannot be killed. If the process dies then, that thread keeps its descriptors, so the data folder stays locked
  against the only process that could answer. Having the launcher answer those requests would fail bystanders' reads. Instead such notices are sent from threads that have no descriptor but the device,
  and the launcher goes by its socket closing, not by the exit. This was found by reading. Testers [later provoked that hang](bugs/Z2-a-killed-mount-hangs-its-programs.md) where no successor follows.
- **Nodes.** A file that was saved by renaming has another node id in the next process. An open file is found by its node, or else by the last name that led to it.
- **`clone_fd`.** With a descriptor for each thread, the kernel fails the requests that a dead thread had taken. The threads now share one.
  On an idle machine, in turn with `d652dc00`, a movie read at 1.93, 1.65 and 1.81 GB/s against 1.82, 1.79 and 1.85. With sixteen threads it was 2.01, 1.76 and 1.78 against 1.86, 1.89 and 1.87. So no cost shows.

## Half-written files

The plan was to record only facts (flags, opener, base), and repeat the open. But a writer's state is what keeps half a file from being saved: whether it is replacing, which children wrote, which writes were refused.
Repeating the open would have had to guess those. So the drive's own state of the draft is carried, by the names of its fields, and the bytes go as a snapshot that no save refers to.
A successor that cannot decode it treats the draft as after a crash. The price is that a later release must keep reading those fields.

The state must match the journal, so the last sync is made with the drive locked. A successor marks the record before it takes the drafts up, since a second one could find other bytes under the snapshot's number.

A restart does not stop the workstation cleanly. That would leave the office and wait for uploads while readers got errors. It holds changes back, serves reads to the last, and exits, and the kernel sends the held requests again.
This needs `RESEND`, so kernels before 6.9 cannot restart in place. Parking each thread after its next request would work there, and was not built.

## Releases

A data folder names its release, and each command finds that before it parses its flags. The hub's protocol carries the release's number, so that two releases refuse each other even if no message has changed.
Only a leader that serves tells a desk which release to follow. Otherwise one replica that was upgraded by mistake could move desks for good.

The package `rushes` still has the whole program, and `rushes-N` has a second copy. A symlink would have saved the space, and broken every script that installs one file.

The test's second release is a copy of the program with one digit changed. So it shows the launcher, the handover and the refusals, and no conversion of data.

## What others found

[An independent test](testing-takeover.md) found that a wait for a lock failed at a crash if its file was open to write, so that `( flock 9; work ) 9>>lock` ran beside the holder. A lost handle can now lock.
A review of the code found these, which are mended:

- A copy whose source was lost in a restart was saved as if it were whole, and so was a replacement whose lock could not be had again.
- Half a file could take a name once the old file had been renamed to a backup.
- A thread that outlasts its process still has the device, so mounting afresh would have hung. The launcher now fails requests until it has ended. Nothing has provoked this yet.
- An inherited reader of an old version escaped the checks on copying by reference.

Only the first two points have tests, and the lost lock has none. Repeating the tests under load showed that `rushes status` failed if a restart overtook it, so it asks again.

## Not built

`rushes admin upgrade`, which checks every machine first, switches the servers together, holds cold reads meanwhile, and goes back if the new hub does not start.

## A restart that cannot start

An independent test put a typo in `settings.toml` and ran `rushes restart`. The old process left, the new one failed three times, and every open file was lost.
The old process now first runs its own command line again as a rehearsal, which reads the enrolment and the settings, makes the cache's folder and exits. If that fails, the restart is refused with its error.
Parsing the settings in the old process would have been simpler, but would not notice a missing program, or a new release that refuses an old setting.
A crash still needs sound settings, as any start does.
