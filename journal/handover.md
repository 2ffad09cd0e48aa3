# What a mount hands to its next process

## The problem

Independent tests of release 1 wrote 35 scripts in which a restart or a crash showed. Two causes explained most of them.

- The takeover's record named files by *nodes*, and a node's binding to the hub's file lasted only as long as a process. The successor guessed by names.
- The drive's leases, pending releases, merged folders and followed recordings were only in memory, and nobody had decided that they could be forgotten.

## The design

The drive says what it has only in memory as `HandoverEntry`s. They go into the launcher's record before the journal has the same call's rows, and before any reply.
So one path serves a restart and a crash. The maps are `Tracked`, so no change can miss the record, and `Locks`, `Lock` and `Nodes` are taken apart field by field where the entries are made.
A new field of those does not compile until someone has said what becomes of it. The drive's other fields are not yet guarded in that way.

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Where does that state go? | The record, which is in memory | Rows of the journal. They lag by 10 ms in a crash, and would outlast the programs that they are for |
| Which bindings? | Those that concern a node which the kernel holds. The rest go when the record is shortened, and a lookup brings one back | All. A million saves by renaming would take seconds to read |
| How does a lock go on? | Its lease is renewed | Asking again. That waits behind the file's saves, and hides a lapse |
| How does it end? The hub ends a lease only for the process that it was granted to | The release bears that process's incarnation, and a sequence number past any that it used | Letting a renewal adopt the lease. A late renewal and a late release from the dead process could then end the new one's |
| What of a file's inode that has no handle? | The record has its version. It wakes when it is looked up or asked for, if that is still current | Waking all at once, which needs 150,000 questions to the drive before the first reply |

## Release 1's record

Entries are named, and release 2 only adds to them, so one set of types reads both. No frozen copy was made. `takeover/release-1.record` is a real record, and a test reads it drained and crashed, and takes up its three drafts.
So a new field with no default fails that test. A draft that cannot be read is now logged.

That record has no bindings or leases, so `volume/inheriting/released.rs` works them out from names and contents. Each lock is renewed in case the hub has it, and is asked for too.
It cannot be known whether a release was pending, or where a file is that was saved by renaming and then moved by a colleague. The first lapses, and the second's holder is told.

A build of 85c44137 was moved to release 2 by hand, once by its own restart and once through a crash. It had readers, a half-written file, three locks, an `O_PATH` descriptor and 40 MiB queued.
All locks kept their holder for longer than a lease, inode numbers stayed, and the queue was sent. The writer went on after the restart, and got EIO after the crash.

## The check

`restarting::handover` saves in every pair of styles, online and offline, current and outdated, with a new process between every two steps. It wants what it gets with none.
The drive's random tests do not yet run that way, and no step there has a file open.

## Costs

A lock or an unlock writes up to three more entries to memory, and a new inode one. Neither was measured.
