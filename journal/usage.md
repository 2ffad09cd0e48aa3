# Usage, quotas and search

Nothing said who used what, and `du` or `find` over ten million files would list every folder on a workstation. The goals were 0.1 s and 2 s.
Only the chosen designs were built; the others' costs are reckoned.

## Sizes

| | Cost | |
|---|---|---|
| Walk when asked | Every file's history, each time | Far too slow, and no use to a quota |
| One row a project | A move between projects walks all that moves, in one replicated step | No |
| **One row a folder, with the sum of all below** | A row for each folder above a change, once a log entry | Chosen |

A file's row has the sum of its unexpired versions, so its share follows from that row alone, and the one writer of such rows
subtracts the old share and adds the new. No rule for conflicts, restores or renames knows of tallies.

That sum is absent in an earlier release's rows, and such a file counts as nothing. So the census after an upgrade needs no view of the
tree: it fills the field in, 1,024 files a step in the order of ids, while they are saved and moved.

A wrong guess: growth was sampled only at a project's next change, so an idle project's plot rose until "now". Screenshots showed that; no test had.

## Search

A row for each name would add to a hub that must get smaller, and would not help `*sh010*`. Instead a search reads the keys that listings
already have, in eight queries side by side, each of 65,536 rows at most. A folder's tally has 1,024 bits for the runs of three bytes in its
names, which rule most folders out. Runs of digits are left out, since one sequence has nearly all of them. So a search for a frame number reads every name.

**Neither goal has been measured at ten million files.** This is one run of `lab bench hub --search --files 300000 --connections 20 --rate 200`, at `fb0f4b45`,
with a test build, on a shared machine that had over twice as much work as cores:

| | p50, ms | Slowest |
|---|---|---|
| `usage` | 1.8 | 8.8 |
| `find sh0420_*`, which the sketches narrow | 8.7 | 17 |
| `find *98765432*`, which reads every name | 254 | 392 |
| A commit: with no search; beside searches | 44; 41 | 354; 188 |

So the sketches gain about thirtyfold where they apply. `usage` reads the same few rows at any size. At this run's rate, reading every name of ten million
would take 8 s, and miss the goal. What the tallies cost a commit was not measured by itself.

## Quotas

- **They count current files only.** History stays a week at least, so counting it would leave a full project with nothing to do but wait.
- **Workstations enforce them, at `open`.** The hub could only hold a save that a program has been told is safe.
- **The feed carries the size,** at each thousandth of the quota, so neither `open` nor `df` asks the hub.
- **Offline they do not apply,** as nobody there could make room.

## The bucket's size

Stores keep no state, and share a bucket, so counting their writes would drift. Ids are hashes, so each store lists folders until it has seen 20,000
blocks, and multiplies. It then rests 500 times as long as that took, a day at most.
