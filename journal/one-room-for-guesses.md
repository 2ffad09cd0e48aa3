# One room for guesses

## The problem

Guesses about programs were in two crates that were said to have other jobs. `mount` decided what a load is, what still holds a closed file, and what SQLite's journals say,
and the simulator ran none of that. `Drive` had `impl` blocks in 66 files, and any of them could edit what programs had read.

## What moved

`programs` is pure. It has bases, loads, proofs, writers, what a `close` comes to, the lists of programs and names, and SQLite's formats, connections and transactions. It has three seams:

| Seam | Who fills it | With what |
|---|---|---|
| `Load`, `Remains`, `Closing` and `Inspector` | `mount`; for loads and closes, the simulator too | Facts about one open. An `Inspector` that cannot look says nothing, which makes the `close` doubtful |
| `JournalFile` | `mount` | Bytes |
| `View`, of 23 methods | `drive`, in `judging.rs` | The tree, the hub's entries, the queue at one name, and one question about locks |

The drive holds `Programs`, whose fields are private to that crate. `rows` has the tables that both use. The ledger's first four editions went to `editions`.
The fifth runs on the live rules, and stays with them.

A gateway or a port gives its own `Caller` and `Inspector`.

## Options

| Option | Outcome |
|---|---|
| Put the crate between `mount` and `drive`, and have it emit whole saves | Not built. The view shows drafts, a refill takes back a queued rename, and news from the hub puts programs behind, all under one lock. The drive would have had to publish its queue and its mirror |
| Put it beneath `drive`, with the rules as methods of `dyn View` | Chosen. The rules keep their text and their privacy. Each look at the drive is a virtual call, and two of them box an iterator. That cost was not measured |
| The same, as traits with provided methods | Every helper would be public |
| Let `Drive` dereference to the rules | No caller would change, and nobody would see the seam |

## How it was checked

1,500 seeds each of `calls`, `editing` and `crowded` were run before and after the move out of the drive, and every count in their reports was compared.
At first `calls` differed, by 22 conflicts in 34,744, while no seed and none of 588 tests failed. Three callers had asked for the last queued change that *shows* at a name,
and were given the last of any kind. With that mended, every count is equal.

The mount's part has no such check. It passed the 169 studio tests of loads, closes, writers, databases and Samba.

## What was not reached

**It has more lines, not fewer:** 760 more, outside tests.

| Step | Lines |
|---|---|
| `editions` | +6 |
| Out of the drive | +482 |
| Out of the mount | +177 |
| The simulator | +13 |
| SQLite's connections: 90 fewer in the mount | +82 |

The wrong guess was that the simulator's 570-line mount copied the rules. Nearly all of it records what programs saw, for the checkers. It had simply skipped those rules.
Each seam is written twice, as a trait and its implementation, and nothing could be deleted without changing behaviour.

- `mount` still orders the locks, snapshots and saves of a SQLite commit, knows Samba by name, and decides how a shell's child has ended.
- `drive` still joins a save's steps, and knows backups and scratch files by their names. Its own interface is still large.
- The simulator's programs have one descriptor each and no mappings, and never overwrite in place. So it reaches only the plain paths of `Load` and `Closing`, and not `Remains`.
- `Record` and `Behind` still say much the same twice. Merging them is where lines could be saved.
