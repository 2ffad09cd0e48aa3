# The promises, checked before release 1

Someone who wrote none of Rushes checked it from the manual, through real mounts, first at 970b66c2 and again at 43ec88b8. The machine had 32 cores and a load of 35 to 160.
Builds were release builds, except where this page says otherwise. No run lost a save that `close` had confirmed, or read a wrong byte.

## What is left at 43ec88b8

| Seen | How often | Cause |
|---|---|---|
| After a crash of the mount, stores to a mapped page that had been touched are not saved. A program that has closed its descriptor exits 0 | Always | The page is resident, so there is no SIGBUS. `rushes status` now tells of it: see [W118](bugs/W118-crash-under-a-redirection.md) |
| A player got EIO 6 s into a cut of the uplink, where it should wait for 30 (P52) | Once | Its mount was restarted twice in that cut. The new process probably does not know that it is a stream. That was not confirmed |
| An only replica whose disk went back turns away the store that has replaced its own, and nothing commits (H115) | In both whole runs of the scripts. On four starved cores, in 14 of 28 runs, and in 11 of 28 with 990f25c7 | The disk must date from before the studio's first commit: with one commit before the copy, 28 of 28 runs passed. The replica calls itself caught up without reading the bucket |
| A mapped edit that is larger than the disk is left unfinished, and its author is told (W87) | In 1 of 6 runs at e63ad3a4. The one run at 43ec88b8 passed | Not traced |
| SQLite says "database disk image is malformed" on a connection from before a crash | Often | That is its word for EIO on a read. The databases and their versions were whole |
| A crash while `settings.toml` has an error unmounts the drive. A restart with another mount's `cache-folder` ends every open file | Once each, at 23582721 | Only a restart is rehearsed, and the rehearsal does not take the cache |

## Finds that were mended

| Find | Mended by |
|---|---|
| With a typo in `settings.toml`, or a missing or truncated program, `rushes restart` unmounted the drive and ended every open file | 23582721 |
| Stores through a mapping were lost untold after a crash. For untouched pages that was new in 980f6cbb, which let an unwritten handle outlast a crash. Such a handle also read old bytes after another program's write | 1bfb6891 takes that out, and adds the notice |
| With the hub down, a colleague took a `flock` while its holder's mount restarted, three times in a minute (W121) | 158d49e3 |
| The lab took its own SIGKILL for a stranger's, which ended two chaos runs, at episodes 6 and 10 | 4f5d021a |
| After `scripts/test`, nobody but root could start a lab or the demo | d6178669 |

## The newer promises

The manual makes these promises beyond [the earlier check's](promise-check.md). A second recorder crossed the first seven, with five desks, short-lived nodes and MinIO behind a faulty proxy.
It killed and froze stores and the hub, cut links, and restarted and crashed mounts. The bucket answered 503, stalled, or acted and lost its answer. At the end a new desk read every version from the bucket alone.

| Promise | Checked at 43ec88b8, in runs of 60 and 90 s |
|---|---|
| A restart fails no call, and a crash fails only what is open to write | 35 restarts and 10 crashes. Two more restarts were refused, on nodes whose changes were waiting for the hub |
| An office's lock has one holder without the hub | 308 holds |
| `/.rushes-office` gives whole saves | About 3,500 reads |
| A node with `--wait-for-hub all` sees every confirmed save | 2,065 reads |
| What an ephemeral node has closed outlasts its disk | 305 saves by 28 nodes, each then killed or stopped, and erased |
| A link is a whole copy, and `a` and `A` are two names | 516 links among about 3,900 saves |
| Frames are whole with `--passthrough all` | Two players, while frames were replaced. Whether the kernel served them was not checked |
| A second import resumes | At 970b66c2, cp, mv, rsync, tar, git and `import` ran across 16 crashes. Each had the right bytes or failed, and a second rsync or import completed its tree |

Those runs found no breach. They excuse a failed read or lock within 5 s of any cut, freeze or loss of the hub, and two holders if either desk was cut off, frozen or killed.

## The earlier checker

It runs eight desks for about a minute, with one disaster. All runs but the first also restarted and crashed mounts. A restart excuses nothing but the end of `rushes changes`, which the manual states.

| Commit | Seed and disaster | Faults | Saves | Flags |
|---|---|---|---|---|
| 970b66c2 | 9105, desks and a replica wiped | 30 | 4,323 | None |
| 970b66c2 | 6501, a replica put back | 60 | 4,713 | `rushes changes` ended at a restart |
| 970b66c2 | 6502, a restore | 58 | 3,655 | EBUSY for a refill of a conflicted name that another program had just refilled (P21). EIO from a `close` that waited for the hub, probably because its save was held |
| 970b66c2 | 6504, an override | 49 | 2,167 | SQLite's word for EIO, twice. One came 0.2 s after the takeover, probably on an earlier connection |
| 43ec88b8 | 6512, a restore | 63 | 4,976 | The same, once |
| 43ec88b8 | 6510, desks and a replica wiped | 63 | 4,934 | P52, as above |
| 43ec88b8 | 6514, an override | 50 | 5,795 | A killed recorder's file stayed at its last checkpoint (P142). Its mount had crashed 0.07 s earlier, and the rest is in history as unfinished, as the manual says |

Of its 89 scripted cases, 81 held, at 970b66c2 or on a debug build of 23582721. Six fail on known issues or limits (O31, O43, W18, W54, O168, U7).
Two expect exit 0 from a revocation without the bucket and from a gateway's new password without the hub. Both commands fail and say why.

Two checks were mended, in a copy of that checker. The repository's audit has neither.

- **P108** wants a line in the audit log, by the same machine in the same second, for each item of history. A deletion that has committed becomes a side when a colleague's save meets it, so its line is older.
  Such a side now needs its own machine's deletion or rename of that path, and after it the conflict's line. On the two such sides in seed 9105, it passes with the deleter's other lines of that second removed.
  It fails if the deletion is unlogged, if another machine is blamed, or if the conflict is unlogged.
- **P178** added up every version. `usage` now counts once what a restore or a resolve brings back, so the check does too, and still wants the exact sum.
  My first form took a restore that shared a batch with a side for a conflict's doing. It now asks the audit log.

A reviewer read those changes afterwards, and found two of them weaker than they need be. They were not tightened, so the runs above could have missed these:

- P108's lines are not matched one to one. An unlogged deletion passes if its machine logged another deletion or rename of that path before the conflict.
- Any restart, even a refused one, excuses the end of `rushes changes`, which is not required to exit with an error. That watcher's last checks are then skipped.

P178 is as strict as before.

## The bugs' scripts

At 43ec88b8, 17 of the 18 scripts of the latest bugs pass, and 349 of the 352 of earlier ones. H115 is above.

- A42, O24 and E25 cannot set up, since a folder no longer moves between projects offline. Each passes in a form that accepts the refusal.
- H113, H114, H122 and H127 to H129 only lacked an earlier release's program. They pass with 990f25c7. They were written for 01544c6b, which was not tried.
- H7 takes about 75 s on a release build, and passes.
- O156 failed for a while, and I took it for a regression. I had given the binary a name that does not begin with `rushes`, which [its record](bugs/O156-resolve-with-a-file-untold.md) lists as a limit.

The six scripts for pipelines and slow parts pass at both commits.

## As a user

| Tried | Outcome |
|---|---|
| The Debian packages, in an overlay, with a studio set up by hand, and the demo without root | They work at both commits. The systemd units were only checked with `systemd-analyze verify` |
| `cargo install --locked --git`, and the demo as root | It works at 7faab810 |
| A mount without root, with a `/dev/fuse` of its own in a private namespace | Readers, mappings and a lock outlast two restarts and two crashes, each of 0.3 s or less. The third crash mounts afresh |
| A working studio of 990f25c7, upgraded in order, with 15 to 85 changes queued on each of four desks, three of which were killed | Every save arrived. A conflict, a reservation, a pin, a snapshot and a database came through |
| That studio, moved on to a copy that calls itself release 2 | Desks followed in 2.1 s with files open, and none of 1,229 calls failed. One with SQLite open followed when that closed. No format differed |
| micromamba and Python on the drive, at 970b66c2 | It installs, runs from a second desk, and is removed, with no conflict. A second desk that shares the package cache unpacks each package again |
| `rushes lab chaos --seed 65 --for 30m`, on a debug build of 23582721 | 30 episodes, 449 faults and 13,848 saves, with no violation |

Not tried: power cuts, a running systemd, an older kernel, a cloud's bucket, and releases before 990f25c7. Chaos was not repeated at 43ec88b8, and nothing here covers 0639b78c, which changes a metric.
