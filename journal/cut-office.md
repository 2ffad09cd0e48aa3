# An office that has lost the hub

## The problem

With its uplink cut, an office was so many separate laptops. A sequence that the next desk had whole gave EIO, because only the hub's listing has
a file's key. Every desk got the same lock file, so the cut ended in conflicts. Neither the ledger nor how a save is judged was to change.

## Listings

| Option | Verdict |
|---|---|
| Peers serve listings | No. Mirrors are built from unsigned changes, so a broken peer could give old entries a new position. Comparing positions refuses good listings, as idle desks are up to 10 s apart. Not comparing them shows a moved file's older version |
| Every desk lists every project | No. It grows with the studio, and gives each desk every key |
| Each desk asks the hub for what its office has lately read, in the projects that it reads itself | Chosen. The office already shares those folders' ids, for automatic warming |

- A new reason for an interest would have made the last release drop whole notes. So a reading is an optional field, on an interest that warms nothing.
  That also keeps listing apart from warming, which the lab turns off.
- Nothing tells how wide a folder is before it is listed. The first request asks for the names around the start, which the hub answers whole up to
  10,000. A wider folder is listed whole only if its tree fits in what is left of the 50,000.
- A folder that drops out of the bound is forgotten as a scan's are, unless a program has used it. After a restart that is not known, and it stays until the view is full.
- The end-to-end tests run with it off, but for its own. Many of them rely on a desk never having listed some folder.

## Colleagues

A signed pass could be replayed by a former member, so each desk goes by its own list from the hub. The roster carries a digest of the office's rights.
A counter would differ between replicas, and every change of leader would make every desk fetch the list again.

The design had both sides of a greeting send their lists. Among 333 desks that is about 110,000 lists at each cut. A greeting now carries only the digest and
log index, and the desk with the earlier list asks for the other's. While a new list is on its way the old one stays in use: it guards no content, and a desk that
answered nobody would give a lock two holders.

## Locks

A keeper for each lock was rejected in a model of the rules: a new keeper knows nothing, and one bystander's crash gave two holders. Each desk's queue
already has the answer, and outlasts a crash. So the asker asks every editor, and the higher id gives way.

Three things differ from the model.

- **Only a desk with a lock or an unsent change greets on losing the hub.** Any other will ask before it takes a lock, which tells its colleagues as much. That spares a
  quiet office a handshake for each pair.
- **A request for a name that the hub never answered cannot just start again.** It is in the queue, and the hub may get it yet. If it gave way and then
  committed, there would be two holders. If it never gave way, desks that lost the hub together would refuse each other. So it refuses newcomers, and between two such the higher id
  deletes its lock file at once.
- **A deleted lock file keeps its name until the hub has heard.** I had thought that a bin which was only viewed could always pass on. Seed 50 showed otherwise: after
  a restart the queue sends a deleted lock file all the same, as the hub may have had it, and it conflicted with the next holder's.

`locks::office::interleavings` runs three real drives against the real ledger, with messages in any order, the hub coming and going for each, restarts and lapsing leases.
It checks that no lock has two holders, that the history has every turn in order, and that nothing conflicts. One of its failures was its own: it gave a restarted desk
the answer to a question from before the restart, which no connection can.

More seeds found two more faults, which now have tests of their own.

| Seeds | Fault |
|---|---|
| 3176, 10007 | The hub refused a returning holder its lock, as a restarted colleague's lease had yet to lapse. The holder then stopped being adrift, and a third desk got the lock from the hub |
| 5178 | A desk's own unanswered request hid a colleague's committed lock file, and passed for having deleted it |

After those fixes, 10,000 seeds pass for lock files and as many for `flock`. Ten faults were planted, one at a time. The 150 usual seeds catch eight: ignoring unsent saves,
ignoring later commits, not asking when online, not giving way, not starting again when the hub is lost, not confirming an unanswered request, believing an overtaken answer, and not
doubting an offline asker. Never greeting took until seed 1269, and has its own test. A greeting that joins no attempt under way passed 3,000 seeds for lock files,
and has no test: the drive asks the office again after the hub's grant, which covers most of what that rule is for.

Through real mounts, twenty desks raced for 30 lock files in a cut, and each had one holder. So did one for which they raced at the moment of the cut, and nothing conflicted afterwards.

The audit's planted bug `lock-offline` had two desks of one office take turns with the hub away. The second now waited for ever, so they are in two offices, and the bug is still caught.

### Three faults that were left at first

| Fault | Tried | Kept |
|---|---|---|
| A released lock folder merged with the next holder's at the hub, and its deletion removed that | Keeping the name until the hub has heard is safe, but then no such lock passes on. Dropping its operations loses what was saved in it | It is sent under another name, so its files reach the trash. After a restart, or under a lease, it keeps the name. My first version renamed leased ones too, which an existing test caught |
| A viewer got an exclusive lock offline | | EACCES, as from the hub |
| `flock job.lock` gave EEXIST at every desk but the first | Letting any creation without `O_EXCL` through would give `touch job.lock` two holders | It passes only if the colleague's file is empty and has been `flock`ed. The hub then takes the files for one |

## Chaos

`rushes lab chaos --cut-office` is a run of its own, since the usual recorders check promises that an office without the hub does not have. A test plants a fault for each of the checker's ten rules.
Its first runs, of about 20 episodes and 8,000 turns, found two faults. Two desks asked the hub for a lock file as the uplink was cut. The loser's request had arrived, so the winner's text, saved on a
request that the hub then refused, made a conflict at the lock's name long after the lock was released. Such text now goes to the trash when the lock file is deleted.
And a save that had committed a moment before a cut gave EIO at its author's desk, as the office found no machine with its blocks. I take it that their keeper had not yet heard of the author's copy.
For its first minute, a desk's own committed save is now read from that desk. The ordinary path can still give that EIO.

The next 14 episodes twice ended with a lock folder that nobody held. A `mkdir` that is under way at the cut can reach the hub though its desk then loses. The winner's folder used to merge with that one and delete it,
which my renaming had ended. I saw that with two desks, by dropping only the hub's replies. A folder that was asked for before the cut now keeps its name.

That did not end it. With five desks on a busy machine, seed 3 left a lock folder in its fifth episode. Seed 4 left a lock file in its third, after its holder got EBUSY.

### Requests that the hub never answered

Both had one cause: desks built on a request whose fate they did not know. The seeded test could not see that, as its hub answered at once and its locks were empty.
It now has a mode in which batches and answers travel, arrive after a cut or are lost, and each lock names its holder. Within the usual 150 seeds, that left a lock folder and gave a lock file two holders.

| What happened | Evidence |
|---|---|
| A loser's lock file was followed by its deletion, which waited behind the folder's uploads. Back online, the next lock there took that deletion back, and so never asked the hub | Seed 4's failing turn got its lock in 1 ms while online, and conflicted. A test of its own repeats the skipped request |
| A loser's folder reached the hub, and nobody deleted it. Or the winner's had merged with one that was since deleted, so that its later steps could land in the next holder's | The seeded test left a folder. Seed 3's log fits the second, and does not prove it |
| The winner still had the lock when it was back, and met the loser's request at the hub | A test of its own, over five moments of arrival and both orders of return |

| Option | Verdict |
|---|---|
| The loser keeps the name for the cut | No. Any request in the seconds before a cut is noticed would shut that lock |
| The loser sends an ordinary deletion | No. For a folder it can remove the holder's, and it does nothing for a winner that is back first |
| The winner holds its lock back until the loser has returned | No. The loser may be switched off, and other offices would not see the lock |
| The hub removes one named version, if that is still there and empty | Chosen. The others were judged on paper |

So every such request is now *abandoned*, the winner's too, and the winner makes the name anew. A desk tells askers which requests it has abandoned. Their makings carry those ids, and so does its own
clearing up, so it does not matter who is back first. This is the one change to the ledger, and needs the eighth edition. A lock that was won at the cut now passes on within it, too.

More seeds found a fault of mine (10093, 20108, 20491): a request that had given way still succeeded if the hub's news showed it before its program asked again. After that, 15,000 seeds pass for files and as many for folders.

These are all the runs of chaos since, with five desks and a debug build, on an overloaded machine. Its checker and workload are unchanged.

| Seed | Episodes | Outcome |
|---|---|---|
| 3, 4 | 5 each | Kept every promise |
| 101, 102, 103, 105 | 9, 9, 10, 18 | Kept every promise |
| 104 | Failed in its fifth | No lock was at fault. A read at a colleague's desk gave EIO: see [what is left](#what-is-left) |
| 201, 202, 203 | 7 each | Kept every promise. These had extra logging, to trace that |

### Restarts, reservations and removals

[An independent test](testing-office-and-pipelines.md) found these. Its scripts showed 13 and 9 failed checks before, and none after.

- **A refused connection passed a desk over at once,** so a restart of 0.1 s gave its locks away. A desk that is down is now asked again while gossip still lists it, for five seconds at most.
  A mount that is stopped leaves the roster, and costs nothing. An online desk waits only for one that has shown itself adrift. The price is that the next offline lock after a kill waits for gossip's verdict.
- The restart had two more gaps, which I found by reading. The new process answered before it knew its programs' locks: it now says that it is starting, and counts them as held until it has them again.
  And it asked nobody until gossip had met its colleagues: for half a second it now presumes those of its last run. So a lone laptop's lock can wait that long, just after a start.
- **A reservation's holder asked nobody, and refused nobody.** Asking alone would let a colleague shut her out of her own reservation. Refusing alone would miss a lock that was taken before it. She now does both,
  and ignores colleagues' unsent saves there, which will be held.
- **Only a save with content kept a lock.** Now any unsent change that takes a guarded file's content from its name does, even with its folder, and so does a committed one that the asker has not heard of.

## A colleague's desk

No save reached a colleague during a cut, nor anyone while the bucket was away. Showing such saves at their ordinary paths would let one become a base, and then never commit.
So they show apart, in `/.rushes-office/DESK/PROJECT`.

| Question | Options | Chosen |
|---|---|---|
| Where it lives | A second small file system in `mount`, or read-only nodes in `drive`, as snapshots are | Nodes. The second would have repeated one inode for each version, Samba's ways, and what a failed read does to an open replacement |
| How fresh | The author pushes changes to readers, or readers ask | Readers ask, and use an answer for 200 ms. The kernel caches no name there. Pushing needs state for each pair of desks, and a loss of it shows an old save for good |
| What a lookup fetches | The whole folder, or one name | One name. A render's folder can have 100,000 frames, and would be sent five times a second |
| Which connection | The one for locks, or its own | Its own. A desk that is silent there for a second loses its locks, which a slow disk must not bring about |
| An edit of a stored file | The reader fetches the unchanged blocks, or the author does | The author. A range may have been copied from another project's file, whose key the reader must not get |
| When the author keeps a save | From the first read, or from the lookup | The lookup. Otherwise a file that is saved often would give EIO just after `open` |

A copy from there always takes the bytes, even of a committed file: its blocks are named only on that desk's word, and may have expired.
The mount tells such a node by its number, so that also holds for an open file that the drive has since forgotten.

## Costs

`scripts/checks/cut_office.py` runs release builds on loopback, here on twelve cores of a busy machine, alternating with 9b08aa06. With the hub killed, it takes 100 locks of each kind.
These are the ranges of three runs' medians, in milliseconds. The last row is one run.

| Colleagues | Lock file, before | Lock file | `flock`, before | `flock` | First lock, with its handshakes |
|---|---|---|---|---|---|
| 0 | 0.40 to 0.76 | 0.40 to 0.58 | 0.05 to 0.13 | 0.07 to 0.08 | 1.6 |
| 1 | 0.59 to 0.63 | 1.0 to 1.9 | 0.02 to 0.10 | 0.35 to 0.59 | 3.7 to 3.9 |
| 19 | 0.53 to 0.71 | 2.0 to 2.7 | 0.03 to 0.13 | 1.1 to 1.5 | 5.7 to 9.0 |
| 99 | | 3.6 | | 2.5 | 44 |

No later lock took over 13 ms. With one colleague frozen, the next lock took 1,012 to 1,019 ms, and the one after it under 6.

The same script cuts two desks off, and reads one's saves from the other. These are three runs of an optimized test build on a busy machine.

| Port | A save shows, median; worst | One file of 384 MiB | 48 frames of 8 MiB |
|---|---|---|---|
| 1 Gbit/s | 195 to 196 ms; 220 | 0.94 Gbit/s | 0.83 to 0.86 |
| 10 Gbit/s | 197 to 198 ms; 211 | 6.8 to 7.5 | 3.8 to 4.0 |

The reader there asks without a pause, so it always waits out its last answer. Opening the read-ahead's window at once then gave 4.0 to 4.1 Gbit/s for frames, and 7.3 to 7.9 for the file.

For listing, one of 20 desks reads from 100 folders of 100 files, which another office then saves to. These are CPU seconds, in two runs.

| | Hub, before | Hub | A desk, before | A desk |
|---|---|---|---|---|
| Until every desk has listed them, which took 11 s | 0.30, 0.33, over 1.4 s | 3.84, 3.86 | 0.012 | 0.278 |
| Five idle seconds | 0.26, 0.27 | 0.23 | 0.030, 0.032 | 0.034, 0.036 |
| 1,000 saves in those folders | 0.39, 0.45 | 0.45, 0.50 | 0.008, 0.012 | 0.122, 0.133 |

An idle desk pays about 0.1% of a core more, and 0.12 ms for each save that it follows. The first listing is the real cost, at about 16 µs of the hub's time for each entry and desk.
Reckoned from that, 333 desks that each list the whole 50,000 cost the hub 270 CPU seconds, which the pacing spreads over 7 minutes. They do so again after a restart.
That is far more than the tenth that was the aim. It was not measured at that size, and nor was following.

## What is left

- A desk that starts lists every folder again, changed or not. Asking the hub which have changed, or giving an office's desks one encoded listing, should remove most of the hub's cost.
- A desk that has restarted since a guarded file's deletion committed, and has not listed that folder again, no longer knows that an offline asker has missed it.
- **A save that has just committed can be in no cache of its office,** and then gives EIO while the bucket is away, at its author's desk too. That was seed 104, where the author itself lacked a block 0.6 s after saving.
  My guess above, that its keeper had not heard, is probably wrong: in a small office a failed search asks every machine. The author's copy is only a spare, and a full cache keeps an eighth of itself for those, which is 12 MiB in chaos.
  With each copy logged, 75 of about 5,000 left their author's cache within 2 s, and some within 0.3 s. I take it that seed 104's went before the office had copied it, in the rush after an outage; that run did not log evictions.
  Scripts that saved and read around 27 cuts did not repeat it. Giving a new save's copy a higher class, or keeping its staged bytes for a minute, should end it. Each changes what a full cache or disk gives up, and neither was tried.
- With two stores, a receipt just after an outage sometimes lacks a block that the same attempt had delivered. The save is then sent again. That is not traced.
- A `job.lock` that is `flock`ed and also written to, as with a process id, is an edited file. Colleagues get EEXIST until it commits.
- A file that is open at a colleague's desk gives EIO after the reader's own mount restarts, unless it was committed.
- Nothing reads ahead from one queued frame to the next.
