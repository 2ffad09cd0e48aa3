# What a crowd costs a workstation

## The problem

Eighty readers of DPX on one 32-core machine took 0.55 to 0.60 of the floor, where the bytes allow 0.48. The workstations
spent 7 CPU seconds for each GB, and about an eighth less would have met the goal. Streaming memory had risen from 111 MiB to 128, and a
reader's peak grew from crowd to crowd. [read-path.md](read-path.md) has the earlier work.

**The memory is mended. The goals for CPU are still missed:** what was kept saves 5 to 10% in a crowd of 20, and 2% in a slower one of 48.

## How it was measured

`perf` sampled the whole lab with call stacks, and the samples of the room's workstations during the read were sorted by stack. The machine
was a virtual one with 8 cores (EPYC with AVX-512), and 20 readers behind 250 Mbit/s load it as 80 load 32. It gave the same miss: 0.54
to 0.78 of the floor, at 7.0 to 9.6 s a GB. That range is one build's, because the host was shared. So builds were also compared by
their samples over those of the codec's loops, which nothing here changed.

## The profile

One run, of the build with mimalloc that lost below, in CPU seconds for each GB that programs read. The blocks are 0.48 of that.

| | |
|---|---|
| **The first touch of a page**: the cache's 1.66, the process's own 0.70 | **2.36** |
| Decoding: the codec's loops 0.99, Huffman 0.43 | 1.42 |
| Rushes' other code, its libraries and the runtime | 1.19 |
| TCP, and the lab's routers | 0.74 |
| The rest of writing the cache | 0.50 |
| Sleeping, waking, faults and other calls to the kernel | 0.49 |
| Copying, zeroing and `malloc` | 0.41 |
| AES and BLAKE3 | 0.29 |
| FUSE | 0.22 |
| All | 7.6 |

**Nearly a third is the test machine's.** Its kernel gives memory back to the host two seconds after it is freed. When a cache grows into such a page,
the host must map it again: about 14 µs for 4 KiB, charged to the kernel's `post_alloc_hook`. On a machine whose free memory other work
kept in use, that function was 1% of the profile and the same crowd of 24 cost 4.1 s a GB. A physical workstation pays only for the zeroing. With
caches of 40 MiB, which soon write over their own files, first touches were 3% of one profile, and that crowd took 0.491 at 4.4 s a GB.
But the host was quieter then: see the other runs below. First touches are also a quarter of the profile of `bench play`.
The lab was not changed to hide it.

A block is received into one buffer after three copies in rustls. It is hashed once, deciphered twice (TLS and its own key), copied once into the
cache, decoded, and copied once to the program. On average it is also enciphered and sent once. None of the hashes or ciphers can go, and all are 4%.

The rest is events. For each block that a reader fetched, machines made these requests. Most also have a reply.

| | Ask | Get | Got | Hasten | Ping | Announce | Others |
|---|---|---|---|---|---|---|---|
| 24 readers | 1.1 | 1 | 1.0 | 1.4 | 0.9 | 0.4 | 0.2 |
| 64 readers, short of processors | 1.2 | 1 | 1.1 | 0.2 | 2.5 | 1.0 | 0.8 |

Each message finds the processor's caches cold, and no function in that work reaches 1%.

## What was kept

- Far ahead of a program that reads flat out, only the eight machines that rank for a block probe its keeper. The others begin when
  the block is next, or when the keeper is suspected. The price: a lone reader in a large office may find a dead keeper up to half a second later.
- Copies that were merely read are announced every 0.1 s for each machine in the office, from 1 to 10 s. A batch is split among the keepers, so
  one second's was a message for nearly every block.
- Only a keeper that has yet to answer is told to hurry.
- A request that needs no waiting is answered by the connection's own task, which no longer wakes itself. Tokio takes that for yielding, and wakes a second thread.
- A cache write wakes nobody when it ends. One picture at a time is decoded on the thread where it arrived.
- A cached block is deciphered on the thread that read and hashed it: 1.04 and 1.28 s a GB against 1.31 and 1.33.

These are pairs of runs, in turn with `c1db377`. The new build had frame pointers, and the old had none. In the crowds the machine was 85 to 99% busy.

| | CPU s a GB | `c1db377` | Over the floor | `c1db377` |
|---|---|---|---|---|
| 20 readers of DPX, 250 Mbit/s | 7.14, 7.46 | 7.60, 7.83 | 0.599, 0.692 | 0.640, 0.657 |
| The same, with caches of 40 MiB | 6.33, 5.85 | 6.78, 6.53 | 0.541, 0.510 | 0.568, 0.548 |
| 48 readers, 80 Mbit/s | 9.96, 9.62 | 10.12, 9.82 | 0.594, 0.586 | 0.613, 0.596 |
| 2 readers of noise, 10 Gbit/s | 6.41 | 6.79 | 2.18 | 2.32 |

With 24 readers and churn, the longest gaps were 0.18 to 0.68 s in four rounds, against 0.36 to 0.92.

**The other rows.** Sixteen readers of noise cost 10.2 s a GB against 8cbe9d0's 8.8, in one pair: its blocks are 1.4 times as long, so there are fewer events.
`bench single` read cold at 1.28 GB/s and from the cache at 1.65 and 1.94, and 8cbe9d0 next at 1.29 and 1.71. At a quieter time they gave 1.62 and 2.28, and 1.72 and 2.67.
Decoding only 3 or 5 MiB ahead was slower, and 11 no faster. Hashing, deciphering and two copies are about half of a cached read's profile, and waking threads an eighth.
One reader of DPX on four cores got 0.85 GB/s at 4.2 s a GB, and 0.43 at 6.8 under `perf` at a busier time; 1.5 GB/s allows 2.7, of which decoding alone takes 1.0 to 1.4.

## What lost

None of these was committed.

| Tried | Result |
|---|---|
| mimalloc for allocations up to 4 KiB | `malloc` fell from 5.5% to about 3.7%, but the peak rose by 6 to 20 MiB, and touching that costs more |
| Thin LTO | 5.13 times the codec's samples against 5.11 and 5.17. Idle memory rose from 28 to 32 MiB |
| One or two runtime threads | 6.8 and 6.3 s a GB against 7.0, but 8.1 against 7.9 in another pair. A fast reader needs more |
| Huge pages for all blocks | Faults rose from 0.15 to 0.44 s a GB, since whole huge pages are what goes back to the host |
| Unpacking all of a block's residuals first, so that a run is one copy | 1 to 5% slower. AVX-512 is no faster than AVX2 here. By count of instructions the weighted sum is near its limit, and Huffman decoding is a third |

## What would close it

- **Blocks of 2 MiB for 10-bit pictures,** which code to about 1 MiB. A trial took the samples from 5.11 and 5.17 times the codec's to 4.68, and added
  9 MiB. Readers accept such blocks already. But a seek would move twice the bytes, which for grainy footage is over its goal, so a block that codes badly would have to be
  split. The search for holes also counts on 1 MiB.
- **Deciphering TLS records in place,** or the kernel's TLS: about 5% for DPX and twice that for noise, by the profile. It means owning a record layer and its key updates.
- **A test machine that keeps its memory,** or separate machines, where the same crowd takes 0.48.

Letting cache writes give way to reading, and dropping them when they fall behind, would shed the largest item. It was not built: a machine that is rendering would never
keep what it plays, and a starved writer holds locks that readers need.

## Memory that grew with every crowd

It was no leak. Over seven crowds of six readers, `mallinfo2` showed 23 MiB in use rising to a steady 32, as the cache of indexes filled. The gaps in the heap
went from 11 MiB to 27, and were still growing. Roots and connections' buffers live long, and settle between blocks.

| Peak over eight crowds of eight readers, MiB | |
|---|---|
| One heap | 81, 88, 100, 100, 104, 106, 110, 113 |
| mimalloc for allocations up to 4 KiB | 91, 100, 106, 113, 120, 122, 122, 123 |
| **A heap for blocks alone**, lowest gap first | 82, 86, 91, 92, 93, 97, 99, 99 |

Calling `malloc_trim` every three seconds lowered no peak, and on a busy machine held the allocator's lock for up to 160 ms.
The office of 240, where the peak was 240 MiB, was not run again.

**Streaming memory** was not streaming's fault: it added 60 MiB in 8cbe9d0 too. `bench single` first reads 5,000 small files, after which the reader
held 69 MiB against 51. heaptrack found 8 MB of sealed roots among the recent blocks, and 7 MB of opened ones. Each now counts for a least size, and the peak is 113 MiB.

## A cold 4 KiB read across a cut

With the first seed, one of the 24 reads of `bench single` always moves 1.68 MiB. Its trace shows two pulls, both due now, and no read-ahead. So this is the miss that
[cuts.md](cuts.md#which-cutter) foresaw, in one read of 180, and **it remains**. A block can be verified only whole. Two things would close it:

- 4 KiB inline in the index at each cut by content, so that no such read touches two blocks. The format allows it. But an index would then cover 16 blocks, which makes
  6% more fetches in every crowd and a deeper tree for every seek.
- Sending part of a block with BLAKE3's proof of it. That needs a new request to peers and to the store, whose answer nobody can cache or pass on.
