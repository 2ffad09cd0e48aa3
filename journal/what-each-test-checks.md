# What each test checks

[Testing](../docs/testing.md) says how to run the tests, and what they cannot see. This page lists, as of release 1, what the simulator's scenarios do, what its checkers require, and what the seeded studio tests cover.

## The simulator's scenarios

| Scenario | Shipped code | Work | Faults |
|---|---|---|---|
| `editing` | The ledger and the drive | Two to four workstations save in seven styles, read, look for missing files, scan, rename, delete, lock, reserve, resolve and restore, on a few names. Render nodes write placeholders, frames and markers | Lost, repeated and late messages; cuts; a lagging replica; hub outages and restores from a backup; crashes around syncs and just after answers; lost unsynced writes; killed programs; old disks; clocks a day out |
| `crowded` | The same | The same, with nearly everyone on three names, and many slow saves, renames and restores | The same |
| `calls` | The same | Editors, their children, commands and shells make single calls at random: read, peek, append, truncate, lock, sync, rename, unlink and resolve, on sibling, backup, temporary and lock names | The same, without old disks and restored hubs |
| `recording` | The same | Recorders append and rewrite headers in a live folder, while others follow, rename and delete | As `calls` |
| `twins` | The same | Everyone makes equal files at the same names, and keeps, deletes, renames or replaces theirs | As `editing`, without old disks and restored hubs |
| `collecting` | The collector, its lists and the ledger | Four desks save the same few blocks, with every kind of receipt, for 70 days | Late DELETEs; collectors, stores and holders paused for weeks; absent laptops; restores |
| `office` | Placement, repair and office receipts | Large saves commit on office receipts, and are archived | Machines that crash, fill up, are cut off or are destroyed, also at the instant of commit; late gossip and false suspicions; ports that change speed; lost messages; a store or hub that is down, the store for up to an hour; whole-office power cuts and shutdowns; an uplink cut under another office's reader |

## Checkers

Each promise has one file in `crates/sim/src/checkers/`. They go by names and by what each program was
shown, and know nothing of the drive's bases or queue. They have [exceptions](../docs/testing.md#what-the-checkers-excuse).

| Promise | Checked | Planted bugs that it catches |
|---|---|---|
| never-dropped | Every acknowledged save is in some file's history at the end. A file with one writer holds what that writer left, across crashes and hub restores | `acknowledge-before-sync` |
| one-order | A name changes only as a program asked, and loses only what that program knew, even if it was empty in between, or someone else filled it. No save lands twice. A conflict freezes its file, is announced and keeps its sides, and a resolve covers only what was seen. A save on the current version, a second render, a placeholder, a lone writer and writers under a lock never conflict | `last-writer-wins`, `forget-reads`, `forget-misses`, `empty-names-forget`, `refills-always-win`, `no-placeholders` |
| one-order, the guard | By reads and colleagues' commits alone: nobody replaces or deletes a colleague's version of a file that they knew, without having loaded it. A turn under a lock may, and so may a publisher who refills a name that they moved aside, if the owner is told | `peeks-are-loads`, `locks-are-loads`, `forget-ancestors` |
| never-silent | A version's owners are told whenever another person replaces or deletes it, unless that person had loaded it. A person is a machine and a Unix user, and two runs in five have a second user | `keeping-is-loading`, `one-unix-user` |
| whole-reads | No workstation goes back a version. A workstation shows its own queued saves. No prompt save shows its file missing, unless it was empty and a neighbour was saved meanwhile, and none shows it empty or half written. A marker follows its frames. At the end every workstation shows exactly the hub's tree, by name and by node | `show-before-sync` |
| exclusive-reservations | Scopes never overlap or end early, nobody else commits in one, and late saves are conflicts | `no-fencing` |
| two-losses | Every committed block is in the store or protected on enough disks, and the working set is back to three copies | `vouch-before-sync`, `let-go-on-peers-word`, `no-repair`, `no-working-set` |

A run also fails if a queue has not drained two minutes after the faults end, if a block stays protected
once the store is back (`never-let-go`), if an office with full caches copies needlessly or loses today's work (`copies-are-uses`), or if anything panics.

## Seeded and exhaustive tests

`shared_file_model::` has three processes write, sync and close one file, and kills them, with a local disk as the model. It runs
twelve seeds. `RUSHES_TEST_SECONDS=600 cargo test -p rushes --test studio shared_file_model::` goes on for ten minutes.

`writers::races` has programs append to one file, empty it and rewrite it at once, and looks for every closed save in its history.

`databases::seeded` runs SQLite in every journal mode, on one workstation and on three, kills programs and crashes mounts. It checks
every committed row, and that versions are whole. `RUSHES_TEST_SECONDS` lengthens both likewise, and `RUSHES_TEST_SEED` sets its first seed.

`sequences::`, among the drive's rules, tries every pair of steps between a colleague's save and its replacement.

## Restoring the hub

`--test studio hub_faults::recovering` follows each row of [the manual's table](../docs/hub.md#recovering-by-what-was-lost) while three people work, and checks their saves, order and reservations.

`salvage::`, among the drive's tests and the studio's, loses the bucket's tail too. So do two in five of the simulator's runs that restore the hub.
