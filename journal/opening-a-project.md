# Opening a project

At a 20 ms round trip, a cold `find` over 2,000 folders took 44 s, 300 small files took 6.4 to 7 s, and
100 SQLite queries 6.7 s. None was short of bandwidth or CPU: each paid one round trip after another (three for a
query). `rushes lab bench everyday` measures all of it. The figures here are single runs on a shared machine
that was often saturated; docs/performance.md has the quiet ones.

## Folders

| Option | Why not, or what it gave |
|---|---|
| The hub sends a subtree with each listing | Every `ls` pays for it, wanted or not, and the feed gains a second kind of listing. Not built |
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

## Small files

The bound of twice the bytes read, plus 1 MiB, became the mechanism: reading earns credit, and guesses spend it. The
trigger is a read that reaches a file's end, and not an open, or a scan of headers would pull whole files.

| 300 files of 1 to 16 KB | Before | After | Uplink bytes, over the bound |
|---|---|---|---|
| In the order of the listing | 7.0 s | 0.41 s | 0.43 |
| In 30 folders, by path | 7.6 s | 0.42 s | 0.44 |
| In a random order | 6.9 s | 1.2 s | 0.43 |
| A random tenth of a folder of 3,000 | 6.8 s | 6.8 s | 0.96 |

Nothing within the bound can help the last row. Reading all 20,000 files of a project took 448 s before; 2,000 of
them now take 0.7 s.

## Shared locks

SQLite locks and unlocks for each query. The hub could recall a kept lock when another machine asks, which would
also help queries that are seconds apart. But that is a new rule and a new kind of news, and a non-blocking lock
would have to wait for a machine that may be dead. Keeping a shared lock for 20 ms needs neither: 0.1 s for 100
queries. After 250 ms it is given back anyway, or a busy reader would starve a writer. Queries that are further
apart, and every write, still pay the hub.

## What rsync costs

For each small file rsync makes 14 FUSE requests: five lookups, a create, three attribute changes, a write, an open,
and two flushes and releases. Four of them waited for a sync. The two attribute changes on its scratch file now ride
on the rename's sync. The other two are promises: `close` and `rename` are on the disk when they return.

The profile is flat apart from sleeping and waking, which is 35% of the mount's samples; `malloc` is 8%. The goal
allows 0.6 ms a file, less than two syncs on the disks tried. Closing it would take FUSE over io_uring, which answers
on the caller's core, and giving up the sync at the `close` of a file with a temporary name.
