# What a block costs the store

## The problem

A store spends 1.4 to 2.3 CPU seconds on each GB that it sends, so a full 10 Gbit/s takes up to three cores. The aim was to cut that. **It was hardly cut.**

## The count

A block from a folder is copied twice by the kernel, out of the page cache and into the socket, and passed over twice, to hash it and to encrypt it. From S3 it is copied once more.
It takes four messages: the pull, nearly always one piece, the report that it came, and the call's end. It changes threads about eight times: between the connection, its own task, the thread that
reads it, and the schedule's timer.

`perf`, over 3 GiB of noise from a folder in memory at 10 Gbit/s, on twelve Zen 5 cores of a busy machine. The whole is 2.3 s a GB.

| | Share, % |
|---|---|
| Sending: the copy, and TCP | 22 |
| Interrupts, mostly the lab's own wires | 12 |
| Encrypting | 12 |
| Reading the file | 9 |
| Hashing | 8 |
| Waking and switching threads | 12 |
| First touches of memory | 4 |
| All the rest, where no function has 1% | 21 |

## Options

| | Result |
|---|---|
| Fewer threads for the network. Three runs each, in turn | 32: 2.13 to 2.30 s a GB. Twelve: 2.06 to 2.21. Four: 1.81 to 1.92. Two: 1.64 to 1.99, and they did not always fill the link |
| Free a block once the kernel has it, and take the schedule's lock once where it was twice | Kept. Not timed apart |
| Leave the hash to the reader, which would ask again for a checked copy | 8% at most. The store would send whatever lay under a block's name. Not built |
| Read from the page cache on the network's thread | It saves two hand-overs, and only for blocks that are cached, which a cold sequence is not. Not built |
| Read each block just before its turn, so that it is encrypted from the processor's cache | Perhaps a tenth. The blocks that wait are also what hides a slow bucket or a frozen machine. Not built |

Four threads would save a seventh. But S3's blocks are received and hashed on those threads, at 2.5 s a GB or more, so four would barely fill one uplink, and
never three. That ceiling costs more than the saving, so the number stays. An office that needs more can have [a store of its own](several-stores.md#stores-of-an-offices-own).

The next thing to try is a few threads for each busy office, so that a block stays on one group of cores.
