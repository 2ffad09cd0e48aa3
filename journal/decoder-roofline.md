# How fast a picture can be decoded

## The problem

Decoding is the largest single row in a workstation's profile. On one desk reading 10-bit DPX it took 0.55 of 1.7 CPU seconds a GB, and on a
processor with only AVX2 it takes more. Released blocks must decode to the same bytes, and the writer must go on making the same ones.

## The roofline

These machines have no hardware counters, so this counts instructions in the compiled loops. A **run** is 32 samples, which is 43 bytes of DPX.
A predictor has 13 taps on average, and a sample has two bits of quotient. The limit allows six instructions a cycle, of which four are on vectors and two are multiplications.

| For one run, with AVX2 | Instructions before | Now | Limit in cycles | What sets it |
|---|---|---|---|---|
| Prediction | 145 | 115 | 19 | 76 vector instructions |
| Listing the ones | 72 | 49 | 8 | Six instructions for each byte of quotients |
| Joining quotients and low bits | 80 | 55 | 7 | 27 vector instructions |
| Packing | 16 | 16 | 3 | 12 vector instructions |
| **All** | **313** | **235** | **37** | |

The counts for prediction are reckoned from the taps, and the others are rounded. So the limit is about **1.2 cycles a sample**, or 0.25 s a GB at 3.5 GHz.
The same Zen 5 core took 0.45 to 0.48 before and takes 0.39 to 0.41 now, which at that clock is 1.8 to 1.9 cycles a sample. Its other thread is seldom idle.

With AVX-512, prediction has 23 vector instructions and the ones have 5, for a limit near 0.5 cycles a sample. It takes 0.28 s a GB, or 1.3 cycles. That gap was not explained.

## Each change

One thread decodes blocks of 1 MiB into memory that is in no cache, as `crates/picture/examples/trial.rs` does. One build had a switch for each change, and the variants
took turns on each block, best of 20. The Zen 5 was busy, so compare within a column. Cells are CPU seconds a GB, and like runs differ by 3%.

| AVX2; AVX-512 | DPX, 4,096 wide | DPX, 1,616 wide | Half EXR | v210 |
|---|---|---|---|---|
| `9b08aa06` | 0.739; 0.473 | 0.892; 0.584 | 0.447; 0.338 | 0.800; 0.663 |
| Predictors made ready once a block, which has no switch | 0.713; 0.467 | 0.838; 0.589 | 0.413; 0.334 | 0.758; 0.658 |
| That, and the Rice loops | 0.636; 0.438 | 0.718; 0.514 | 0.373; 0.305 | 0.638; 0.552 |
| That, and taps side by side | 0.679; 0.453 | 0.806; 0.589 | 0.405; 0.333 | 0.757; 0.657 |
| That, and the row's memory drawn in | 0.706; 0.445 | 0.844; 0.584 | 0.382; 0.284 | 0.741; 0.621 |
| That, and flat planes | 0.692; 0.443 | 0.826; 0.569 | 0.416; 0.335 | 0.742; 0.635 |
| **All** | **0.589; 0.392** | **0.668; 0.465** | **0.332; 0.251** | **0.585; 0.491** |
| All but the Rice loops | 0.651; 0.410 | 0.789; 0.529 | 0.373; 0.275 | 0.714; 0.592 |
| All but taps side by side | 0.611; 0.400 | 0.696; 0.477 | 0.339; 0.250 | 0.583; 0.484 |
| All but the row's memory | 0.590; 0.394 | 0.666; 0.466 | 0.362; 0.299 | 0.611; 0.520 |
| All but flat planes | 0.592; 0.399 | 0.681; 0.472 | 0.326; 0.245 | 0.597; 0.502 |
| All but steps of 128 units with AVX-512 | 0.407 | 0.483 | 0.256 | 0.489 |

- **The Rice loops.** One multiplier shifts both words of low bits, where a count had been moved into a vector. A short run is joined as a whole one is, where it had been done value by value.
  The compiler also had to be kept from knowing two things, or it made shuffles of two overlapping loads and a long constant of each byte's place.
- **Taps side by side.** About two taps in three have their neighbour in the same line. The instruction that multiplies pairs can take those as they lie, with no shuffle.
- **The row's memory** is prefetched while the row is predicted. On a quieter core that removed the whole cost of cold memory, which was 0.03 s a GB for DPX and up to 0.07 for EXR.
- **Flat planes,** such as DPX's padding, are not worked out again once every line of the window has their value. The gain is at the edge of the noise.

On an idle Zen 3, which has only AVX2, three runs in turn gave these, in MB/s. The old program decodes into warm memory, which favours it.

| | DPX, 4K | DPX, 1,616 wide | Half EXR |
|---|---|---|---|
| `990f25c7` | 1,552, 1,281, 1,547 | 1,334, 1,259, 1,331 | 1,937, 1,876, 1,935 |
| Now, with the four switches off | 1,480, 1,327, 1,480 | 1,290, 1,281, 1,287 | 1,833, 1,825, 1,823 |
| **Now** | **1,735, 1,732, 1,734** | **1,583, 1,584, 1,575** | **1,930, 2,170, 2,165** |
| Medians without the Rice loops; taps side by side | 1,622; 1,638 | 1,433; 1,503 | 1,975; 2,089 |
| Medians without the row's memory; flat planes | 1,713; 1,672 | 1,514; 1,538 | 2,088; 2,182 |

That is 0.58 s a GB for 4K, over twice the limit. A whole desk there, on eight cores and with passthrough, took 1.79 to 2.04 s a GB in six passes, and 2.00 to 2.23 in three with the switches off. `990f25c7` took 2.43 to 2.54.

## Wrong guesses

- **That prediction was the place to look.** It is two fifths of the time, and lost a fifth of its instructions, but that gave only 4%. The Rice loops gave three times as much.
- **That it waits for the second cache,** since a 4K row's lines do not fit in the first. With every tap aligned, or every tap on one line, it gained under 5%. So rows were not cut into strips.

## Not built

- **A new coding.** With 16-bit arithmetic and quotients that need no list, we reckon 0.25 s a GB for today's 0.40. That is under a tenth of a workstation's cost, for a second format for ever.
- **Fewer taps.** It would change what the writer makes, and so share no blocks with earlier versions.
- **Packing with AVX-512,** and v210 in one pass. Packing is an eighth of the first and a fifth of the second.

## The same bytes

Built beside `9b08aa06`, the two writers made the same 1,144 blocks, cut at random from the fixtures and five larger pictures. Then 158,000 damaged blocks were decoded by both, the new one with each
choice of instructions. They accepted the same 54,101, and gave the same bytes for each. The test of flat padding fails if a plane counts as flat one row too soon.
