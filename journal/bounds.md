# What happens past a bound

An independent test of release 1 found ten bounds that changed an answer in silence, and listed about twenty more by reading.
The rule since is that a bound may cost time, a conflict, a notice or a clear refusal, and nothing else. The ten are in
[bugs/](bugs), as Y31 to Y38. This page has the others.

## Changed

| Bound | Past it, before | Now | Test |
|---|---|---|---|
| Links followed for a base, 8 | A stale save through a longer chain made no conflict | 40, past which Linux refuses the path | `a_base_follows_as_many_links_as_linux_does` |
| Leads at a name, 256 | The oldest was dropped | It is kept while a process has a base behind it | None |
| Ended reservations, 4,096 | The lowest id went, so a late reply could revive it | The oldest goes, and no grant from before it is taken | None |
| Turns of lock files, 4,096 | The lowest name went, though it might be held | The oldest quarter goes | None |
| Emptied SMB streams, 64 | The old value was lost to its rewrite | Only time ends one | None |

## Left as they are

These were only read, and none was tried.

| Bound | Why |
|---|---|
| Flocked and abandoned lock names, 4,096 | A further name counts as a lock file, so it is refused or conflicts |
| Informed shells, 16 | One that is dropped passes its ancestor's base on, which conflicts |
| Renames followed, 16, and evicted folders, a million | A path is not found, which is an error and no wrong content |
| Held versions of a listing, 1,024 | Opening any other holds it first, or fails |
| A colleague's files in `/.rushes-office`, 50,000 | They are asked for again |
| Refused names, 64 | Only a line of `status` is lost |

## Still doubtful

Absences (65,536), steps that were taken back (256), changes since a scratch file (16), a gateway's turns (4,096), a handle's
threads and scripts, remembered jobs, a folder's former places (16), owners on one machine (2) and ids within a deletion (64)
may each still change an answer. None has been tried or changed.

## The check

A simulator's trial can lower a row's bounds on records and former folders (`Trial::max_bound`). They come from the rows' store, as
its cache's size does, so that needs no second build. Bounds that live elsewhere are not lowered.

It is not in CI yet. With bounds of 2, `calls` passed 100 seeds and `twins` 50. `editing` and `crowded` reported nothing, but did not
finish on a busy machine. `recording` passed 100. On a later commit its seed 39 failed, as it did with the usual bounds.
