# A review of the faster data path

By a tester who wrote none of it, at a44f1d94. Figures are from a shared machine.

**Read.** The new `unsafe` calls (`cachestat`, `preadv2`, `sched_setattr`) are sound. Reused memory returns only when its last holder drops it, and both of its fillers write every byte or fail.
The decoder's three paths were compared only on sound codes. They agreed on 3,000 damaged forms of each coded picture, whatever the memory held. The suite now tries 120.
Serving with no hand-over had one fault, [D69](bugs/D69-network-threads-begin-read-ahead.md). `lab chaos` keeps its disks in memory, where that path is off.

**Run,** with caches on ext4, at 10 Gbit/s and 20 ms. Readers compared every byte of 100 DPX frames of five sizes and a reel of noise, forwards, backwards and at random. None was wrong.

| Trial | Result |
|---|---|
| 30 kills, pauses and cuts of peers and the store, of up to 3 s. Slabs and indexes were flipped, shuffled, cut short and deleted | 72 GiB, no error. The longest read took 3.5 s |
| 15 more, with caches of 8 MiB | 20 GiB. Errors only on a killed desk until it had mounted again |
| A peer's disk hung for 6 s, three times | No error. The longest read took 1.1 s, and only disk threads were seen waiting |
| 96 streams on one desk; 300 open files | Peaks of 291 and 211 MiB. The first still had 217 MiB after 15 s idle |

**Changed tests.**

| Test | As strict? |
|---|---|
| `a_long_message_that_trickles_in_*` | Yes: the same four drips |
| `connections_over_a_long_uplink_are_primed_*` | Yes: the same slack, over five times the padding |
| `it_does_once_the_other_caches_*` | Only with its unit test, which is certain. Eight orders alone could miss a fault that took tens |
| `a_commit_looks_only_for_what_it_changed_*` | Stricter: peers hold the first version again |
| The directory's tests, and the cache's file letter | Yes, and they now want exactly one first copy |
| The lab's quiet uplink | Unchanged up to 128 machines. It is a wait, and judges nothing |
