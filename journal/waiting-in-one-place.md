# Waiting for the hub in one place

## The problem

On a machine with `--wait-for-hub`, success should mean committed. In release 1 each call had to remember to wait, and it waited for the last change that it could find at its file's name.
An independent test found nine calls that succeeded with the hub stopped. They had three causes.

| Cause | Calls |
|---|---|
| The call never waited | SQLite's commits, unlocks, `mknod`, `rmdir`, `fsync` of a folder or through a read-only descriptor, and renames that make a claim |
| It found nothing to wait for | The `close` of a file that another task had replaced, and a doubtful `close` of a new empty file |
| Not knowing counted as success | Every call after 30 s of an outage, and a change that had left the queue and was not among the last 4,096 refusals |

## The options

| Option | Verdict |
|---|---|
| Add a wait to each of those calls | The next call would forget too. SQLite alone commits in five kinds of request |
| Wait for the whole queue after each request | A task would wait for every other task's uploads, and fail on their holds |
| Pass a list through every function that may queue | About forty functions, and each could still forget |
| **Gather by task** | Chosen |

Every call into the drive already goes through one function. If a request is gathering, that function notes what the call has added to the queue, under the same lock (`workstation/src/gathering.rs`).
A request also names what it *vouches for* though another may have queued it: `fsync` its file, a folder's `fsync` its names, and a commit its database. `Volume::confirmed` then waits for all of that.

The drive keeps each outcome for as long as a request waits for it, so none is forgotten. The outcome starts as "refused", and only the hub's verdict changes that.
If another request takes an awaited change back, as a rename does with an unsent file, the wait starts again from what it vouches for.

Opens and plain writes confirm nothing, and do not wait. Nor does an `unlink`, since it may be the first step of a save.

## SQLite's log

A commit with `synchronous=NORMAL` ends with an unlock of the `-shm` file, whose error SQLite ignores. With `locking_mode=EXCLUSIVE` there is not even that.
So the write of the commit's last frame waits, and fails the commit. Our first version looked at the log after every write, which reads all of an open transaction again each time. It now looks only at a frame that says it commits.

## What failed

A waiting rename had the kernel expire its name. That notice waits for the rename, and cannot be killed. When a test killed the mount and its launcher together, the connection stayed open, and the tasks hung for good.
Such a machine caches no names, so the notice is no longer sent. We had just written more of them, for calls that fail after their change has been queued, and deleted those too.

## The check

`ephemeral::y1_w120_no_change_succeeds_while_the_hub_is_paused_*` makes 55 changes at once on an ephemeral node whose hub is paused: each kind of request, each style of save, and SQLite's modes.
None may return. The hub then goes on, the node is killed as the last returns, and a desk must find them all.

## What it costs a farm's task

These are medians of 15 calls, in milliseconds, on a node with `saves` that is 20 ms from its hub. Release 1 and this change ran alternately.
The machine had six times more work than cores, so the figures show only the proportions. In a third pair of runs, neither build finished within a minute.

| Call | Release 1 | Now |
|---|---|---|
| Writing and closing a frame of 1 MiB | 234, 312 | 316, 271 |
| `mkdir` | 80, 89 | 86, 76 |
| `rmdir` | 4, 4 | 75, 84 |
| `mknod` | 5, 6 | 136, 106 |
| `unlink`, and `fsync` of its folder | 7, 4 | 201, 199 |
| A SQLite commit in `DELETE` mode | 126, 155 | 244, 307 |
| One in `WAL` mode, with `synchronous=NORMAL` | 23, 19 | 151, 211 |

So a task that only writes frames pays nothing that we could measure. Each call that did not wait now costs a commit.

In an outage of over 30 s a task now fails, where it went on with work that only its node had. A node with `all` opens nothing then, even from its cache.
