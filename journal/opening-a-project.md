# Opening a project

At a 20 ms round trip, a cold `find` over 2,000 folders took 44 s, 300 small files took 6.4 to 7 s, and
100 SQLite queries 6.7 s. None was short of bandwidth or CPU: each paid one round trip after another (three for a
query). `rushes lab bench everyday` measures all of it. The figures here are single runs on a shared machine
that was often saturated; [earlier-figures.md](earlier-figures.md) has the quiet ones.

## Folders

| Option | Why not, or what it gave |
|---|---|
| The hub sends a subtree with each listing | Every `ls` pays for it, wanted or not, and the feed gains a second kind of listing. Not built for walks, but see [paths](#a-cold-path) |
| The workstation runs the walk that pins use | Each of its waiters wakes at every call into the drive: hundreds of them, at tens of thousands of calls. Not built |
| **The drive asks for the next folders as listings arrive** | 1.0 s for an even tree and 1.6 to 1.7 s for an uneven one, of which 0.3 to 0.6 s is what a warm `find` costs. No change to the protocol |

The listings are ordinary ones, so access, the feed and offline use needed nothing new.

- **No deeper than the program has gone.** Depth first without that limit spends the whole allowance under the first
  folder of `find -maxdepth 2`, and a file browser that counts each subfolder's items would pull the tree. The
  price is a round trip for each level, the first time that it is reached.
- **A folder's size is unknown until it is listed**, and one can hold 100,000 frames. So listings in flight start at
  eight, and the lead is counted in entries.
- With a lead of 32,768 entries, listing 50,000 files left 124 MiB, against about 100 when they arrived slowly. Half
  that lead, and boxing the mount's inodes, left 87.

### From 2 s to under 1

A quiet run still took 2.1 s, with the machine 88% idle. A walker that printed each wait over 4 ms showed four causes.

| Seen | Cause | Change |
|---|---|---|
| Waits of 60 to 150 ms | A stream may have 64 replies unacknowledged, and each folder was a reply: 64 folders a round trip | The hub reads the waiting orders together, and sends their pages in one compressed message |
| 25 folders in a row at 23 ms each | Far, shallow folders had used up the lead, so nothing deep was asked for ahead | Each depth has its own lead. From the third level on, a walk also lists a little deeper than it has gone, until it is seen to keep to a depth |
| 110 ms of CPU in finding subfolders, warm too | `find` reopens its top folder after each subfolder, and each time began a new walk | It rejoins its walk. This was the warm `find`'s regression |
| 0.3 ms a folder, warm | [Waking threads](small-requests.md) | One thread answers |

On an idle 8-core virtual machine, `bench everyday --case project` went from 1.64 s to 0.92 cold, and from 0.58 to 0.32 warm.
Later, with a busier host and in turn, it was 2.01 and 1.77 s against 1.10 and 0.89, so the goal is met only just, and not in every run.
What is left is 0.07 s to reach the hub after the start, about 0.3 s of round trips while the tree is discovered and
TCP speeds up, and the program's own calls.

## A cold path

FUSE asks for one name at a time, so the mount cannot know where a path is going, and each folder cost a round trip.

| Option | Why not, or what it gave |
|---|---|
| Read the path from the caller's memory | Exact, but it needs the right to trace the caller. Not built |
| Keep the top of the tree listed | Every idle workstation would hear of every change there. Not built |
| The hub names the folders below, and the workstation lists them | A second round trip before anything is gained. Not built |
| Put unasked listings into the view | They would be synced, and would change what works offline. An `Unwatch` that crossed one would leave a folder stale for good. Not built |
| **The hub offers the small folders below, and its client holds them** | One round trip for as many levels as fit in 256 entries |

An offer is used only if the drive then asks for that folder, and only if the feed has brought no news at all since. It is
then exactly what the hub would have answered, so the drive, its rules and the simulator are unchanged. A folder of over
96 entries is left out: it is usually frames, and a new connection carries only about 14 KB in its first round trip. So
`project/shots/shot/frame` takes two round trips and not three. Through six cold folders with uneven siblings
(`bench everyday --case path`), two runs took 96 and 85 ms against 152 and 148.

## Small files

The bound of twice the bytes read, plus 1 MiB, became the mechanism: reading earns credit, and guesses spend it. The
trigger is a read that reaches a file's end, and not an open, or a scan of headers would pull whole files.

| 300 files of 1 to 16 KB | Before | After | Uplink bytes, over the bound |
|---|---|---|---|
| In the order of the listing | 7.0 s | 0.41 s | 0.43 |
| In 30 folders, by path | 7.6 s | 0.42 s | 0.44 |
| In a random order | 6.9 s | 1.2 s | 0.43 |
| A random tenth of a folder of 3,000 | 6.8 s | 6.8 s | 0.96 |

A random order now gets the **smallest files first**, since each saves the same round trip. The first credit then covers half
of the files and not 30%. On the idle machine that gave 0.89 to 0.98 s against 0.99 to 1.05, and 5.9 to 6.1 s against 6.3 for the last row.
It also showed a fault: over 48 pulls at once made the store's client prime four more connections, with 1 MB of padding each,
and the last row reached 1.11 of its bound. Priming now needs large blocks.

Nothing within the bound can help the last row much. Reading all 20,000 files of a project took 448 s before; 2,000 of
them now take 0.7 s.

## Shared locks

SQLite locks and unlocks for each query. The hub could recall a kept lock when another machine asks, which would
also help queries that are seconds apart. But that is a new rule and a new kind of news, and a non-blocking lock
would have to wait for a machine that may be dead. Keeping a shared lock for 20 ms needs neither: 0.1 s for 100
queries. After 250 ms it is given back anyway, or a busy reader would starve a writer. Queries that are further
apart, and every write, still pay the hub.

## What rsync costs

For each small file rsync makes 15 FUSE requests: five lookups, a create, three attribute changes, a write, an open,
two flushes and releases, and the rename. Four of them waited for a sync. The two attribute changes on its scratch file now ride
on the rename's sync. The other two are promises: `close` and `rename` are on the disk when they return. A program that
saves by renaming has saved only at the rename, and one that closes a file with a temporary name may never rename it.

The same calls from a script, on an idle 8-core virtual machine with [one thread answering](small-requests.md), took these
medians in microseconds. The store and three hub replicas sync on the same disk, where a lone sync takes 100.

| | On the disk | In memory |
|---|---|---|
| Two lookups that miss | 202 | 139 |
| Create, with its lookup | 176 | 136 |
| Write | 56 | 49 |
| Close | 435 | 113 |
| `lstat`, behind the release | 152 | 95 |
| Three attribute changes | 183 | 156 |
| Open to read | 83 | 64 |
| Close of that, for which the mount does nothing | 38 | 36 |
| Rename, with its lookup | 516 | 184 |

The goal allows 600 a file. At 36 for an empty request, nearly all of it the program's core waking, the 13 that it waits for
take 470 before any work, and two syncs at least 200. No function of ours is over 4% of the profile. Closing it would take
FUSE over io_uring, which answers on the caller's core and which this kernel has turned off, and one sync in place of two.
