# Measuring on pictures

**The problem.** Every benchmark used noise, which no codec shrinks. The real pictures at hand were one raw
frame and a few photographs, and a crowd needs gigabytes. Most ways of stretching them fake a gain.

| Way to get more frames | Why not, or why |
|---|---|
| Repeat or tile a still | Equal blocks are stored once |
| Enlarge it to 4K | Interpolated pixels are predictable |
| Add synthetic grain | The figure would measure the grain that we chose |
| **Crop, flip, and change exposure and balance before rounding** | Chosen. Neighbouring pixels keep their true relation, and no bytes recur |

The codec works inside one block, so it cannot use the likeness between frames. A codec that predicted from
the previous frame would need other footage. 4K frames for `play` are mosaics, and are labelled as good for speed only.

**The proof.** Aligned blocks would miss a shifted copy, so the footage is cut by content at about 64 KiB, and
any repeated piece refuses it. Six frame formats from both writers, and three movie formats, gave none.

**Checking.** One XXH3 for each file and one for its header. A reference copy cannot be carried to 80
machines, and BLAKE3 would put about ten times the checking time inside each reader's clock (by their published speeds; not measured here).

**A wrong guess.** The first draft read the same footage in each round, under a new project, believing that
projects share no blocks. Keys come from the studio's secret, so round two would have been warm. Each
round now has its own lab, and a test holds every round's uplink bytes above a floor.

**Exposure.** The raw frame decodes dark, with a mean of 6% of white. It is raised to a mean of 0.18 before the
log curve, which lifts its noise out of the curve's foot. The first coder then stored 50% of 10-bit DPX, 71% of 16-bit,
62% of half EXR and 45% of v210, and 40% of DPX from the photographs. The prototypes had 46, 68, 58, 46 and 38 on their own
development of the same stills; how much of the gap is the footage was not measured.

**Choosing stills.** Mostly empty renders are left out, since zstd alone shrinks them tenfold. A sequence has
one frame size, so the lab takes the stills that give the most pixels at one size.

**Rivals.** rclone gets its `compress` remote, and Varnish a file zipped beforehand, for free. Both brought
v210 to about 0.9 of its size.
