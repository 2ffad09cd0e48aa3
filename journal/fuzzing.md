# Fuzzing

One set of targets, in `crates/fuzz`, serves the seeded mutations in CI and libFuzzer. Random bytes
stop at the first checksum, tag or MessagePack error, so the targets do that work for the input: the
block target encrypts and hashes it, the token target adds a right checksum, and half of the
mutations change a record's values instead of its bytes. Hub requests go on into the ledger's rules,
because a panic there would stop every replica at every replay.

The first libFuzzer run (`scripts/fuzz`, overflow checks on, no sanitizer, 512 MiB limit) found no
crash, hang or overflow, and no process passed 60 MiB.

| Target | Seconds | Inputs | Edges covered |
|---|---|---|---|
| `commands` | 600 | 6.0 million | 16,347 |
| `queue` | 600 | 5.1 million | 7,836 |
| `replies` | 150 | 2.7 million | 9,797 |
| `frames` | 150 | 1.6 million | 6,188 |
| `snapshots` | 150 | 4.1 million | 2,761 |
| `tokens` | 150 | 0.9 million | 371 |
| `blocks` | 150 | 4.3 million | 296 |

Finding nothing proves little, so two bugs were planted for the CI test, and at first it caught
neither.

- A loose bound on an index's head. Any mutation that shortened the body was refused earlier, by the
  length in the header. The target now also tries each input with that length put right, and catches
  the bug at mutant 1,382. The run above was made before this change.
- An unchecked addition of a term to a time. It is still not caught, probably because the ledger
  refuses long terms before it adds them.

Not fuzzed: the requests of the store, of peers and between replicas, which share the framing and the
decoder but have their own handlers; gossip datagrams; and a draft's change log.
