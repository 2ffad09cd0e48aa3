# The picture codec

## The problem

Eighty readers already share one copy of a sequence, and that copy fills the uplink. Only fewer bytes
can shorten the wait. Zstandard leaves 93% of a 10-bit DPX and 87% of a half-float EXR, because it sees
bytes and not samples. Earlier prototypes showed that prediction leaves about half.

The codec has to be byte-exact, work on a block alone wherever it was cut, and decode at about 1 GB/s a core.
Its format is for ever.

## How it was measured

`crates/picture/examples/trial.rs` codes files in blocks of 1 MiB, and takes the best of five passes on one thread
of a busy EPYC (Zen 5). Sizes are exact; speeds vary by a fifth. "Encode" includes decoding again to check.
"Raw" is one Canon frame, demosaiced, exposed to mid grey and written in LogC, as the lab does it.
FFV1 stores 50.9% of it. The prototypes' raw frame was prepared otherwise, and FFV1 stored 49% of that,
so **their 46% is about 48% here**. No cinema camera's frame and no film scan was measured.

## The design

**The decoder knows no file format.** A block describes its own bit fields and its own predictors: up to
16 weighted taps for each plane. DPX's packings, v210, TIFF and EXR are all just descriptions. So a
better writer, or a new format, needs no new decoder, and there is one decoder to fuzz and to specify.

**No sample waits for its left neighbour.** That wait is what keeps ordinary predictors from using vector
instructions. Even and odd pixels are separate planes instead: the even ones see the rows above, and the odd ones see both
sides too. An offline least-squares model with ideal entropy coding put the price at 0.45 points (47.96% against 47.51% of a strip).

**Another channel's error is a tap.** It carries most of what that channel knows, for one multiplication.

**Zstandard does the Huffman coding.** Its lowest level, with literal compression forced on, looks for
almost no matches. Runs of 32 residuals are sorted into classes by size, each with its own code. On the raw frame the
classes cost 0.65 points, and Huffman 0.6 over the ideal.

**v210 is found from a block's own bytes,** since a movie's index comes last: two zero bits in each word,
and the row length at which the block is most like itself. EXR tiles and parts are found by their own small headers, so their order does not matter.

## Quick, fitted, and the best library

Commit `aac098b` has all three: `QUICK=1` chooses the quick predictor, and `examples/library.rs` runs pco 1.1
on unpacked channels. `cb223b5` removes the losers. Quick is the nearest neighbour plus the first colour's error, with the same entropy coder.

| % of plain; encode / decode MB/s | Zstandard 1 | pco | Quick | **Fitted** |
|---|---|---|---|---|
| 10-bit DPX, raw | 92.9 | 55.6; 60 / 470 | 57.5; 420 / 1,570 | **47.5**; 310 / 1,210 |
| 10-bit DPX, photograph | 73.5 | 51.7; 70 / 640 | 55.2; 440 / 1,440 | **35.1**; 310 / 1,460 |
| 16-bit DPX, raw | 95.4 | 74.5; 60 / 440 | 75.9; 680 / 2,500 | **69.2**; 470 / 1,940 |
| Half EXR, raw | 87.3 | 65.1; 110 / 890 | 65.7; 650 / 2,340 | **60.9**; 460 / 1,960 |
| Half EXR, CG | 44.3 | 26.0; 140 / 780 | 25.3; 610 / 2,060 | **20.1**; 370 / 1,650 |
| v210, raw, darker | 92.1 | | 52.7; 360 / 1,250 | **48.0**; 290 / 1,120 |

Fitted stores 5 to 20 points less than quick, for at most a quarter of the decoding speed. pco's encoding is without a check.
This quick predictor is weaker than the prototypes' "left", since half its samples have only the one above.
Whole-block Zstandard is still tried when a sample says that it might win, as on test patterns (5.2% against 6.0%) and mostly empty layers (8.8% against 11.0%).

## What each step gave

On the raw 10-bit frame:

| Step | Stored |
|---|---|
| Eight fixed taps with fitted weights (`ee2334e`) | 48.9% |
| Separate weights for even and odd rows, which a Bayer mosaic makes unlike | 48.4% |
| Taps on another channel's samples too | 47.9% |
| Up to 16 taps chosen greedily from about 30 (`aca5571`) | 47.6% |
| A class stays while it is nearly the best; smaller alphabets | 47.5% |

Fewer allocations and AVX-512 then took it to 370 / 1,400 MB/s. Coding an EXR's red first, and not its blue, gave 0.4 points.

## What did not help

- More candidates, or twice the patches to fit on: 0.1 points, for a sixth more time to encode.
- Runs of 16: 0.1 points worse on DPX, up to 0.6 better on CG, and slower.
- Weighting the fit by its own target: up to 1.3 points worse, since it teaches the fit to predict no change.
- Ignoring a run's outliers when choosing its class: nothing.

## Wrong guesses

- That the prototypes' 46% could be reached on the lab's frame. On a strip where an early version stored 50.4%, the
  offline model, with some sixty taps, left neighbours and ideal coding, still needed 47.5%. Such a model costs several times the CPU.
- That predictors were too small to count. Tightly packed 10-bit has 48 planes, and in a small block
  they took a third of the result. A tap must now save more than its own bytes.
- That `Vec`s may grow freely. A workstation has one allocator arena, so they are sized once.
- The first pco figures were 59% and 99%: OpenImageIO writes little-endian DPX, and the trial read it as big-endian.

## What is left

- **Sealing takes about 2.8 CPU seconds a GB,** against 0.4 to 1.9 before. The check is over a quarter of that, Huffman coding
  a sixth and fitting a seventh. It shows when a writer has few cores to spare and a fast link.
  In one run each of `bench handoff --pictures` with 512 MiB, on a machine with no idle core, `close` returned after 2.2 s against
  8cbe9d0's 1.5, and a colleague had read it after 3.4 s against 2.5. Another office had read it after 4.6 s against 6.4.
- One reader of 4K DPX in a warm office took 2.05 CPU seconds a GB in all (`bench play --pictures`), so four cores allow 1.9 GB/s at most.
  That run reached only 0.62 GB/s, on a machine with no idle core.
- A header that promises samples over other compressible bytes, such as text, can pay for both this codec and Zstandard.
  Noise and compressed bytes are declined from a few patches, at over 100 GB/s.
- Half floats are predicted as integers, which is roughly their logarithm. That suits a camera's noise
  badly near black. A class for each sample, chosen by its prediction, would help, and would need a new compression code.
- A 32-bit float is predicted in its top 16 bits only, so smooth depth and position passes gain less than they could.
- Planar TIFF has each channel in other blocks, and stores 6 points more.
- Only a TIFF's first page is coded, and no EXR part with subsampled or deep channels.

## Older releases

8cbe9d0 cannot be handed such a block: its hub, store and peer protocols are all refused. Tried with its own
binary against a new hub, its store does not start and its workstation stays offline; the same workstation, upgraded, read the
picture. Its `format` crate, given nine coded blocks directly, said "its compression is unknown" of each.

## Checking the specification

A second decoder was written in Python from `docs/picture-format.md`, by the page's author. It decoded all 22 fixtures, and was not kept.
