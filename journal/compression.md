# Compression

## The problem

The uplink sets the floor, so every byte saved shortens a crowd's wait by as much. But most footage
is compressed already, sealing is on the path of every save, and each of 80 readers pays to open
what one writer compressed.

## What was built

Commit `31517d5` has all three, chosen by `RUSHES_TRIAL_COMPRESSION`; `95ecd40` removes the losers.

- **Off.**
- **Sampled.** zstd level 1, if four samples of 4 KiB shrink by an eighth and then the block does too.
- **Always.** zstd level 1 on every block, kept for any gain.

`crates/format/examples/trial` at that commit makes the files with ffmpeg 5.1 and Blender 3.4, and
seals them in 1 MiB blocks. **Generated footage compresses better than a camera's**, and no camera
file was measured. Take the rows with grain as the guide, and the clean DPX as titles or graphics.

Stored bytes are exact. CPU is one thread's time, the median of seven passes in one run on a busy
machine. It varies by half between runs: every "off" row does the same work. Opening includes the
hash check.

| File | Stored: sampled | always | Seal, CPU s/GB: off | sampled | always | Open: off | sampled | always |
|---|---|---|---|---|---|---|---|---|
| DPX, 10-bit 2K, clean | 13.7% | 13.7% | 0.46 | 1.87 | 1.89 | 0.28 | 0.75 | 0.76 |
| The same, grain of 4 code values | 97.7% | 90.0% | 0.41 | 1.93 | 1.84 | 0.23 | 0.36 | 1.05 |
| The same, grain of 16 | 100% | 93.0% | 0.47 | 0.37 | 1.71 | 0.29 | 0.21 | 1.10 |
| EXR, noisy half-float render, no codec | 77.5% | 77.5% | 0.36 | 3.31 | 2.41 | 0.22 | 1.27 | 1.15 |
| The same, ZIP | 100% | 100% | 0.41 | 0.52 | 0.50 | 0.23 | 0.29 | 0.19 |
| The same, PIZ | 100% | 100% | 0.49 | 0.48 | 0.62 | 0.29 | 0.27 | 0.32 |
| ProRes HQ, test pattern | 100% | 90.4% | 0.35 | 0.95 | 2.20 | 0.21 | 0.27 | 0.57 |
| The same, with grain | 100% | 99.5% | 0.35 | 0.38 | 1.19 | 0.22 | 0.23 | 0.43 |
| WAV, 24-bit pink noise | 100% | 93.8% | 0.51 | 0.37 | 1.75 | 0.33 | 0.23 | 1.09 |
| The same, half of it silence | 49.2% | 46.9% | 0.30 | 0.34 | 0.86 | 0.19 | 0.21 | 0.52 |
| Blender project | 33.5% | 33.5% | 0.35 | 3.25 | 3.17 | 0.23 | 1.17 | 1.17 |
| The same, saved compressed | 100% | 91.6% | 0.39 | 0.53 | 1.04 | 0.23 | 0.28 | 0.24 |

"Off" stores 100% of everything but the WAV with silence (69.8%), whose all-zero blocks are holes.

## The choice: sampled

Against off, it takes two thirds from a project, a fifth from an uncompressed render and nearly all
of the silence from a stem. On ProRes with grain and on compressed EXR its cost is lost in the noise.

Always saves another 6 to 10% on DPX with grain and on WAV, and makes them three to five times as
costly to open. 4K DPX at 24 frames a second is 0.85 GB/s, so each reader would give 0.9 of a core to
opening blocks, where it now gives 0.2 to 0.3, at every playing. The uplink's saving comes once. A studio
that is short of uplink and rich in cores would choose otherwise; the format allows either.

## What it costs, and what went wrong

- A file near the threshold gets the worst of both. The DPX with light grain passes the sample, is
  compressed whole, and then mostly misses the eighth: the full cost of sealing for 2.3%. Keeping any
  gain once the work is done would store up to 8% less, but move the cost to every reader.
- The first EXR stored at 26%, which was too good: the scene was grey, so its three channels were
  equal. The table's is lit in colour.
- The first timings counted the page faults of holding a whole file's blocks, which doubled the cost
  of plain sealing. The table's are with `MALLOC_MMAP_MAX_=0 MALLOC_TRIM_THRESHOLD_=4000000000`.
- Nothing here was timed through a mount: the lab's footage is incompressible by design.

## Pictures, and what caches hold

Uncompressed pictures now go through [their own codec](picture-codec.md) first. It follows the same rule of an eighth.

That makes every read of a cached picture cost a decode, so a cache might do better to hold blocks decoded. Commit `0772a6e`
tries both in `crates/cache/examples/decoded.rs`, and `b0330f4` removes it. It uses the real cache, but not a mount. A decoded
block is sealed again, since a cache's disk must stay encrypted and checked. The footage is 516 MiB of the lab's 10-bit DPX, in
memory, on a busy machine; three runs each.

| | Coded | Decoded |
|---|---|---|
| Plain bytes held for each byte of disk | 2.08 | 1.00 |
| Filling, CPU s/GB | 0.25 | 1.89 |
| Reading, CPU s/GB | 0.93 to 0.99 | 0.30 to 0.39 |
| One thread, GB/s | 0.98 to 1.04 | 2.5 to 3.1 |
| Four threads, GB/s | 2.5 to 3.2 | 7.7 to 8.3 |

**Caches hold coded blocks.** Decoded ones repay their filling only at the third read, and a file that is read that often is
usually in the kernel's page cache, decoded already. Coded reads are well above the 0.85 GB/s of 4K playback, and halve what
a real disk must deliver. Above all, a cache also feeds its office, and a decoded block has another id: it would have to be coded again for each peer, by a
machine that may hold no key.
