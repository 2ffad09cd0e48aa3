# Our own TLS record layer, against rustls's

## The problem

rustls does every handshake and derives every key. But `wire/src/tls/{keys,records}.rs` seal and open the records, which is about 350 lines of
security code that is ours to get wrong. [serving.md](serving.md) chose that on a loopback test. It had never been timed in the product.
We would delete it unless it gained a twentieth.

## The trial

The commit "Let rustls's own record layer be timed against ours" has both, chosen by an environment variable. To be fair to rustls, it got
a read buffer of 256 KiB, since it reads 4 KiB at a time, and vectored writes of a whole frame.

The room of four read cold frames at 10 Gbit/s and 20 ms, each on eight cores of its own, on an idle Zen 3. The two took turns.

| CPU seconds | Ours | rustls's | rustls costs more, % |
|---|---|---|---|
| The store, for 4 GiB of DPX | 6.69, 6.42, 6.41 | 7.00, 7.17, 6.75 | 5, 12, 5 |
| The store, for 2 GiB of noise | 5.91, 5.71, 5.84 | 6.61, 6.17, 6.27 | 12, 8, 7 |
| A workstation, for each GB of DPX | 4.84, 4.67, 4.61 | 4.90, 5.08, 4.71 | 1, 9, 2 |
| A workstation, for each GB of noise | 5.13, 5.42, 5.17 | 5.80, 5.56, 5.33 | 13, 3, 3 |

In the profile the difference is copying (0.12 s a GB of DPX against 0.20 to 0.22), `malloc` (0.02) and rustls itself (0.03).
The rooms' times differed by less than their noise.

## The choice

**Ours stays.** It gains the store over a twentieth in every pair. A workstation gains only about 3%, which alone would not have kept it.

There is a second reason, which was reckoned and not measured. rustls's buffer belongs to its connection, and a workstation may have 254 connections
to peers: up to 64 MiB. Ours borrows one buffer from the thread while bytes are moving.

It also lets the cipher be chosen by the processor, which [later gained more](cost-of-a-block.md#what-was-changed).
