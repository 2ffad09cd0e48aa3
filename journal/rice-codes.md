# Rice codes beside Huffman's

## The problem

Decoding took about 1 of a reader's 2.6 CPU seconds for each GB of 10-bit DPX, and encoding 3.5 to 4 of a writer's.
4K at 60 frames a second is 2.1 GB/s. An earlier prototype had shown that Rice codes store the same and decode faster,
but it needed AVX-512 and trusted its input.

## How it was measured

`crates/picture/examples/trial.rs`, on one thread of a shared Zen 5, builds in turn, three runs each. Sizes are exact. Speeds jump by
a third with the machine's other work. Pictures are the lab's. "Encode" includes decoding again to check.

## The format

**Each of a run's 32 places has its own lane of low bits.** All take the same number, so two loads and two shifts give a run on any processor, with no branch.
The prototype stored planes of bits, which only AVX-512 transposes quickly. A short run's low bits go elsewhere, or narrow pictures would pay for padding.

**Quotients are the distances between ones.** AVX-512 lists the ones of 64 bits in one instruction. Other processors look each byte up, for 0.15 s/GB against 0.02.

**Each block chooses.** Every 37th run is counted, and Rice codes stay if they are within 3.5% of that sample's entropy. Otherwise the block is coded again with Huffman's.
Forced, Rice codes store a CG frame in 26.5% against 20.1%, and v210 of photographs in 38.1% against 35.9%. Any limit from 3% to 4.5% chose alike.

## What it gives

| Stored, %; encode; decode, MB/s | 01544c6b | Now |
|---|---|---|
| 4K 10-bit DPX | 50.10; 245 to 271; 995 to 1,045 | 50.02; 542 to 703; 2,216 to 2,973 |
| 10-bit DPX, photograph | 40.98; 243 to 329; 942 to 1,282 | 41.27; 588 to 632; 2,099 to 2,536 |
| 16-bit DPX | 69.67; 320 to 377; 1,398 to 1,701 | 69.58; 608 to 693; 2,320 to 2,871 |
| Half EXR | 61.18; 301 to 369; 1,249 to 1,528 | 61.42; 573 to 712; 2,267 to 3,088 |
| v210 | 44.94; 221 to 292; 853 to 1,113 | 45.09; 317 to 397; 1,260 to 1,432 |
| Half EXR in tiles of 64 | 52.97; 194 to 202; 673 to 707 | 53.04; 159 to 267; 438 to 792 |
| CG EXR, which gets Huffman codes | 20.07; 232 to 301; 1,065 to 1,340 | 20.07; 259 to 311; 1,189 to 1,551 |
| v210 of photographs, likewise | 35.89; 239 to 266; 1,009 to 1,078 | 35.89; **195 to 223**; 959 to 1,107 |

| 4K DPX, decoded by today's code, MB/s | Huffman | Rice |
|---|---|---|
| AVX-512 | 1,219 to 1,497 | 2,606 to 2,976 |
| AVX2 | 1,171 to 1,323 | 1,458 to 1,837 |
| Portable, as SSE2 | 482 to 607 | 542 to 668 |

No Arm processor was measured. Processors with only the first AVX-512 now use AVX2.

## Each change, in s/GB of 4K DPX under `perf`

| Change | Before | After |
|---|---|---|
| Ones listed by AVX-512 | 0.15 | 0.02 |
| Packing 512 units at a time from aligned columns, not 64 | 0.21 | about 0.13, within the noise of later runs |
| One instruction to multiply and add | | 6% more decoded a second |
| Fitting: loops that the compiler had turned into gathers, in the same order of arithmetic | 0.8 to 1.0 | 0.3 |
| Encoding: folding a whole stretch, then its classes, then its codes | 1.5 | 0.6 |

## What failed

- Taps that must explain 1% and not 0.3%: 0.12 points larger, and no faster beyond the noise.
- A portable prediction with the lanes outermost: 330 MB/s against 580.
- Arrays of 32 passed between inlined functions. The compiler made scalar code of some. One long loop over a slice never failed.

## How far from the limit

Prediction is now about 0.17 of a decode's 0.35 to 0.45 s/GB, and is near its count of vector instructions. Tiles and v210 have
rows of a few hundred units or fewer, so setting each stretch up costs more than decoding it. That is left.

## Released data

The Huffman writer still makes the bytes of 01544c6b, so that an author can seal its saves again. Built side by side, the two agreed on 2,027 blocks cut at random from 34 files.
A pinned sum and three pinned roots keep that so. The `.coded` fixtures could not: one is older than that release's writer, which at first looked like a fault in this one.

A reel that is written again gets Rice codes, so it shares no blocks with a version from before the upgrade. Finding those would mean coding each block twice, for ever, to save one upload.
