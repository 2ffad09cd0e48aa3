# D63: offline, a read can fail though a machine in reach has the block (fixed)

**Found by.** Chaos: `rushes lab chaos --seed 41001` at 5ed9e98e, episode 6.

**Seen.** With the uplink cut, soho-6 got EIO after 30 ms on a warmed take that soho-1 had pinned. Nothing was lost.

**Cause.** A reader takes a keeper's "offline" as final, and then asks only the peers that have lately been slow. A keeper can say so without having asked the holder:

1. Its cable is just back, and it takes itself for isolated until its next round of probes.
2. It has kept the slot for three seconds, so it trusts its directory, but has not heard of the copy.

Both are reproduced. That the run met either is inferred, as its logs do not show searches. By the ids in them, and with equal weights, the block's first two machines were
soho-2 and soho-3, unless soho-6, whose id is not there, came before. soho-2 had restarted 4.3 s earlier, which fits 2, but nothing shows why soho-1 would not have told it by then.
soho-3 had rejoined 20 ms earlier, and failed a read of its own in 4 ms just after, which fits 1, but nothing shows why soho-6 would have gone past soho-2.

**Tests.** `tests::offline::d63_*` in `rushes-swarm`, which were seen to fail. They put the keeper in each state directly. The test beside them shows the same read succeeding otherwise.

**Fix.** `ask_stragglers` asks every other peer too, for 400 ms at most, in an office of up to 128.

**Cost.** Each offline miss costs a question to every peer, from the reader and from the keeper, and waits for a peer that has only just gone silent.
An independent check froze one desk of eight, five times, and opened eight uncached files at once. All 40 opens took 0.4 to 2 s to fail. Before, 7 took 1.9 s and the rest under 20 ms.
With every desk up they took at most 42 ms, against 36.
