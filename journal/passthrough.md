# Passthrough

## The problem

One thread's reads are a [chain](cold-4k.md#the-roofline): wake the mount, copy a MiB, wake the program, look at the bytes. The blocks were ready 98 times in 100, yet a lone
cold reader kept a 10 Gbit/s link only 55% full. Rows, mappings and `sendfile` were slower still, as they make more requests or go through the page cache.

## What was built

Read-ahead decodes the next frame or two straight into files on a private tmpfs of huge pages. The `open` waits until its frame is whole, and names that file as its
backing. The kernel then serves every read and mapping, with no request.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Memory | A fresh file for each frame | Using a frame's memory again saves zeroing it. A prototype did, and gave wrong bytes, since a pipe or a mapping keeps pages after the `close` |
| The bound | The tmpfs's size, 512 MiB, which also counts what programs still have mapped | A count of our own: the kernel releases the handle at `close`, and tells nothing of the mapping |
| When pages are got | By the thread that decodes into them | `fallocate` at the start, which cannot then fail. The kernel zeroed them there, on a network thread, and again at the fault: 1.7% and 1.5% of all samples |
| Who gets one | A process that has read two large frames in a row to their ends, one at a time, at 400 MB/s or more | Any open of a frame that happens to be ready. A header scan that follows a play would then look like more play, for ever, and an editor's one open would lose its proof |
| Noticing that it has stopped | Linux's count of its bytes, read at each open. A frame is served by requests, as a check, when that falls short, and after 128 in any case | The time until the `close`: a program may close at once and keep a mapping. Mappings and AIO are not counted, so they are checked after 8 to 32 frames |
| Several threads | Requests, as before. They overlap already, and four got 4.7 GB/s where one with passthrough got 3.1 | |
| Another program opens the same file | Linux allows an inode one backing for all its handles, or none. So the open names it too, but with `FOPEN_DIRECT_IO`, and its calls are requests | |
| The right | A socket-activated service with `CAP_SYS_ADMIN`, which names only files of a tmpfs that it made | A file capability on `rushes`, or an ambient one for the mount: the process that parses peers' bytes would be root in all but name |

A scrub lands on a frame that was not begun, and is served as before. An `open` waits 250 ms at most, and then leaves the frame to requests, which ride out an outage.

## Hidden reads

A passed open is reported once, as a look at all of the version, and never as a delivery. So it gives its process a base, and its outdated save conflicts. It proves nothing, so the author is told
if the frame is replaced or deleted. That notice is needless when the frame really was played. Linux's count could have spared it, but that includes the process's other files.

An open whose reads could move a base is never passed. If it meets an inode that has a backing, it is led to another by ESTALE, because its mapping would go unseen. Where that cannot be done,
as through `/proc/self/fd`, its open counts as a peek. A file that begins as a SQLite database is not passed, since a read-only connection is moved on to later bytes.

## What it gains

On an idle machine of 32 virtual Zen 3 cores, three runs of each build in turn, all in the lab with huge pages. The reader checks every byte.
The cold reader is `bench crowd --readers 1 --size 4GiB --uplink 10gbit --lan 25gbit --rtt 20ms --tmpfs --case frames`, whose frames have 6.9 MB. The desk is `bench desk --cores 8`, with 72 frames of 4K DPX.
The middle column is the new build with `--passthrough off`, which is also what a mount without the right gets.

| | 990f25c7 | Left out | With it |
|---|---|---|---|
| Cold reader, over the floor | 0.94, 0.89, 1.04 | 0.90, 1.00, 1.07 | 0.62, 0.60, 0.63 |
| Its first byte, ms | 77 to 82 | 82 to 88 | 78 to 84 |
| Its CPU seconds a GB; peak MiB | 3.2 to 3.6; 139 to 148 | 3.3 to 3.5; 177 to 188 | 3.1 to 3.2; 228 to 268 |
| Desk, one thread, GB/s (six runs) | 1.76 to 2.32 | 1.86 to 2.13 | 2.55 to 2.98 |
| Its CPU seconds a GB; peak MiB | 2.4 to 2.7; 121 to 134 | 2.4 to 2.7; 126 to 194 | 2.0 to 2.4; 250 to 290 |
| `O_DIRECT` | 1.82, 1.74, 1.46 | | 2.61, 2.27, 2.59 |
| Rows of 16 KiB | 0.90, 1.30, 1.16 | | 2.45, 2.15, 2.60 |
| A mapping, eight threads | 2.10, 2.03, 1.78 | | 2.78, 2.51, 3.01 |
| `sendfile` | 1.23, 1.20, 1.22 | | 2.67, 2.39, 2.77 |
| Sixteen threads, which are not passed | 2.78, 2.88, 2.44 | | 2.86, 2.31, 2.78 |

**The chain is no longer the limit.** The cold reader's link was 81 to 100% full from 0.8 s on. It lost all its time before that, while the store had few connections.
The desk gets what sixteen threads do: at 2.2 s a GB, the workstation takes over six of its eight cores. On a shared Zen 5 machine, where it takes 1.1 to 1.3, a bare reader got 3.6 to 4.4 GB/s with 12% of
the cores idle. Decoding had a fifth of that profile, hashing and ciphers a tenth, and zeroing 3%.

We expected passthrough to cost CPU, for the zeroing. It saves about a tenth, as no request is made and no thread stays awake for one.

## Where the other ways stand

One long movie cannot be passed, as a backing must be whole at the `open`. On the shared machine, single runs of `bench desk --movie --cores 8` gave plain reads 1.9 to 2.0 GB/s, sixteen threads 1.7,
`O_DIRECT` 1.5, `sendfile` 1.05, a mapping 0.5, or 0.9 with eight threads, and rows 0.5. So those last three have a quarter to a half of plain reads. Storing pages ahead of such a reader, with `FUSE_NOTIFY_STORE`, was not tried.

The parts of an AIO read still come one at a time, unless the frame is passed. Linux has one switch for reads and writes, and [appends need it off](bugs/W86-asynchronous-append-shuffled.md).

Small frames of 128 KiB to 1 MiB now bypass the page cache when they were foreseen. That was not timed by itself. A process's first read of a colleague's small file bypassed it already, so the gain is for one's own frames.

The service was run under another account with only `CAP_SYS_ADMIN`, from a stand-in for systemd's socket. Its units were only checked by `systemd-analyze`, and never started.
