# Getting bytes from a block to a program

## The problem

Once the uplink carries each block once, what matters is what a workstation has left for its
editor. The first `bench single` read a cached file at 2.1 CPU seconds a GB and peaked at 355 MiB.

All figures here come from a 32-core virtual machine that was busy with other work. Compare them
within a table, not between tables.

## Page cache or direct I/O

A throw-away file system served 1 GiB from memory. Cells are GB/s (CPU seconds a GB, both sides).

| Read size | 4 KiB | 32 KiB | 128 KiB | 1 MiB |
|---|---|---|---|---|
| Page cache, 128 KiB read-ahead | 1.1 (1.4) | 1.2 (1.4) | 1.2 (1.4) | 1.6 (1.0) |
| Page cache, 1 MiB | 1.3 (1.2) | 1.6 (1.0) | 1.4 (1.1) | 1.0 (1.3) |
| Page cache, 4 MiB | 1.0 (1.4) | 1.4 (1.1) | 1.5 (1.0) | 1.3 (1.2) |
| Direct | 0.24 (3.8) | 0.57 (1.6) | 1.6 (0.6) | 2.7 (0.3) |

The page cache also reads past a header. A first read of 32 KiB became 64 KiB at the default
read-ahead and 128 KiB at 1 MiB; one of 64 KiB became 128 KiB at any setting. Past 64 KiB that
fetches a whole data block, for every frame of a scan.

The plan had been to raise `read_ahead_kb` when running as root, since a prototype with a slow
server went from 0.1 to 1.4 GB/s that way. With the reader's own read-ahead the server is not slow,
the setting bought nothing, and it would have spoilt header reads. It is left alone.

Neither mode wins everywhere, and the choice is fixed at `open`. Commit 7255209 used the page cache
for everything. Now large files are read direct, unless the program has been seen making small
reads. In the real mount, 1 MiB reads ran at the same speed either way, and cost the program 0.2
CPU seconds a GB direct against 1.0 cached. 32 KiB reads ran at half the speed direct, so the first
threshold, which counted them as large, was wrong.

The price: a program that reads in small pieces has one slow file before the mount knows it.

Passthrough and `splice` do not apply. Blocks on disk are encrypted, so there is no file of plain
bytes to hand the kernel, and fuser writes its replies with `writev`.

## Memory

Almost none of the 355 MiB was in use. A block is allocated on one thread and freed on another, and
each of glibc's arenas grew to hold a whole read-ahead window.

| Peak, reading 1 GiB three times | 8 threads | 2 threads |
|---|---|---|
| Default arenas | 312 MiB | 185 MiB |
| One arena, buffers reused | 94 MiB | 89 MiB |

Three `mallopt` calls did that, so neither another allocator nor a pool of buffers was built.

## What is left

A direct read is one request at a time, so decrypting and copying took turns; the next two blocks are
now decrypted on other cores. A cached byte still crosses memory five times: out of the block's
file, hashed, a buffer zeroed, decrypted, and copied to the program. Those are 60% of a profile.
The zeroing (6%) is needed because the cipher's interface wants initialised memory. The hash (8%)
could go for blocks that this machine is about to decrypt, since GCM would catch damage, but then a
block could reach a peer unverified.

## Threads and listings

The kernel wakes FUSE threads in turn, so each request finds a colder one as there are more. With
one thread the throw-away file system did 32 KiB direct reads three times faster than with four.
But a write that waits for the disk holds its thread, so the mount uses two to four.

A cold `ls -l` of 5,000 files took 1.1 s although the listing carried every attribute. `ls` asks each
file for its security label and its access list until it is told "not supported", and the mount had
been saying "no such attribute". Saying the former made it 0.17 s.

## Writes

The kernel's write-back cache makes 4 KiB writes twenty times faster, but reports a full disk only at
`close`, where six of eight programs tried ignored errors. It is off.

Writers bypass the page cache too. That had two consequences, both found late. The kernel sends no
`fsync` after such a write even for `O_SYNC`, so the mount must sync it. And while handles that could
also read still used the cache, one program's read could be answered from a page that another had
fetched; the drive never learnt of it, and the first program's save was a false conflict.
