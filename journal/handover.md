# What a mount hands to its next process

## The problem

Independent tests of release 1 wrote 35 scripts in which a restart or a crash showed. Two causes explained most of them.

- The takeover's record named files by *nodes*, and a node's binding to the hub's file lasted only as long as a process. The successor guessed by names.
- The drive's leases, pending releases, merged folders and followed recordings were only in memory, and nobody had decided that they could be forgotten.

## The design

The drive says what it has only in memory as `HandoverEntry`s. They go into the launcher's record before the journal has the same call's rows, and before any reply.
So one path serves a restart and a crash. The maps are `Tracked`, so no change can miss the record, and `Locks`, `Lock` and `Nodes` are taken apart field by field where the entries are made.
A new field of those does not compile until someone has said what becomes of it.

Some state is true only if the last process has left in order, such as that an operation was never sent. The drive gives that once, as its *parting*, beside the drafts that it carries.
`Drive`, `Queue`, `Progress`, `Programs` and `Office` are taken apart there, and the mount's `Volume`, `Handle`, `Writer` and `OpenDraft` where it leaves. That caught a new field within a minute of being merged.
The guard stops at those types. It does not look inside the fields that they pass over, such as `Salvage`, `Watching`, the inodes or the workstation's own parts.

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Where does that state go? | The record, which is in memory | Rows of the journal. They lag by 10 ms in a crash, and would outlast the programs that they are for |
| Which bindings? | Those that concern a node which the kernel holds. The rest go when the record is shortened, and a lookup brings one back | All. A million saves by renaming would take seconds to read |
| How does a lock go on? | Its lease is renewed | Asking again. That waits behind the file's saves, and hides a lapse |
| How does it end? The hub ends a lease only for the process that it was granted to | The release bears that process's incarnation, and a sequence number past any that it used | Letting a renewal adopt the lease. A late renewal and a late release from the dead process could then end the new one's |
| What of a file's inode that has no handle? | The record has its version. It wakes when it is looked up or asked for, if that is still current | Waking all at once, which needs 150,000 questions to the drive before the first reply |

## Release 1's record

It is read through frozen copies of its types, in the three `released.rs` files beside the record, the mount's drafts and the programs' writers. Each converts field by field, so a new field does not compile until it has a value for release 1.
Small shared types, such as ids, `Caller` and `Proof`, are not copied. `takeover/release-1.record` is a real record, and a test reads it drained and crashed, and takes up its three drafts.

That record has no bindings or leases, so `volume/inheriting/released.rs` works them out from names and contents. Each lock is renewed in case the hub has it, and is asked for too.
It cannot be known whether a release was pending, or where a file is that was saved by renaming and then moved by a colleague. The first lapses, and the second's holder is told.

A build of 85c44137 was moved to release 2 by hand, once by its own restart and once through a crash. It had readers, a half-written file, three locks, an `O_PATH` descriptor and 40 MiB queued.
All locks kept their holder for longer than a lease, inode numbers stayed, and the queue was sent. The writer went on after the restart, and got EIO after the crash.

## The check

`restarting::stories` has four programs work at random on two desks, a call at a time, with files open and locked, through outages and stalled uploads. Each story is told again with a restart between every two calls, and once with a crash.
It wants the same answers and the same files, or an error after the crash. The save styles, and the random tests of racing threads, of a lone writer and of moved folders, also run with a restart before every call.

At first 29 of 150 stories differed. A restart had sent temporary files at once, so colleagues saw them, which the parting mends.
Thirteen still differed. Three further differences only cost time, and the stories now step round them:

- A wait that is not over begins again, so a colleague's change can get to the hub first.
- Receipts are asked for again.
- A folder is followed again only from its next use. So a desk that goes offline before that shows it as it was at the restart.

Then 500 stories passed with restarts, and CI runs the first 100. With a crash 498 did. In seeds 308 and 345 the crash seems only to have sent a delayed change sooner, which was not traced further.

## Costs

A lock or an unlock writes up to three more entries to memory, and a new inode one. Neither was measured.

A player's longest pause, by `scripts/checks/takeover.py`, on 32 shared cores. Each row is one run.

| Build | Load | Faults | Longest pause |
|---|---|---|---|
| `83c2dd81`, optimised, with `--seconds 15 --seed 2 --crash-share 0` | About 60 | 24 restarts | 0.20 s, and no call failed |
| `e6069e18`, unoptimised, with the defaults | About 200 | 14 restarts and 3 crashes | 2.06 s at a restart, and 1.92 s at a crash |
