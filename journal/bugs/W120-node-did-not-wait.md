# W120: some saves on an ephemeral node did not wait for the hub

**Showed.** A program exited 0, the node's disk went, and the file was still old.

**Cause.** Those saves were made or sent at the release, which no program waits for.

## A `close` that may not be the last

A desk keeps such a save back, so that it can be taken back if the program goes on. A node now sends it and waits. So it does at the `close` of a job whose shell has already closed the file.

**Cost.** If the program does go on, or is killed, that part has been a version, and its user is told. The last whole one stays in history.

**Test.** `saving::w120_*` in the drive's rules, with a desk as its control.

## Stores after the `close`

`msync`, and a `close` that follows the stores, already waited. After `close`, the mount hears only of the pages that `munmap` or the exit writes back, and none is marked as the last.

| Option | Verdict |
|---|---|
| Refuse shared mappings on a node | Linux offers that only for a whole connection. It would break every program that maps and then syncs or closes, which is safe today |
| Fail a `close` that leaves a mapping | Python closes before it unmaps, and correct programs that call `msync` later would fail |
| Commit at every write-back | Each would be a version, and all but the last half an edit |
| Keep every write-back as unfinished | The file is still old when the task ends, and each good save brings a notice |
| Answer the last write-back after the release | The release follows `munmap`, which waits for that answer |
| **Hold a write-back once the mapping has left `/proc`, and save if no other follows in 0.5 s** | Chosen (`mount/src/volume/unmapping.rs`) |

**Test.** `ephemeral::w120_*`, which failed before.

**Cost.** Such a `munmap` takes half a second and a commit. A write-back that comes later than that makes a second version, after a partial one.

**Left.** Nothing waits if Linux had already written every page back, as it does when a fork of the program ends, or after half a minute with no store. An older Linux that copies pages to write them back may not wait either; none was tried.
`munmap` cannot fail, so after 30 seconds of an outage it returns with the save still queued. `msync` covers all of these.

## Release 2: every burst commits

**Showed.** An independent test lost 16 MiB in both of the ways that were left: after a fork, and in an outage.

**Fix.** The mount no longer asks whether the mapping has gone. After the `close`, the last write-back of each burst is held until its save is committed, through any outage or hold, unless the program is killed.
That look at the process could wait for the write-back itself, for 10 s at a time (K15), and has gone too.

**Test.** The cases `munmap` and `munmap-forked` of `ephemeral::y1_w120_*`.

**Cost.** Each burst is a version, and takes half a second and a commit. So does the exit of a fork that has the mapping.
