# Serving at 10 Gbit/s

Figures here are from a shared machine.

## TLS

A profile showed each byte copied three times around rustls on its way in. Two threads sent 1 GB over loopback in frames of 253 KiB, three times. CPU seconds a GB:

| | Sending | Receiving |
|---|---|---|
| TCP alone | 0.37, 0.31, 0.36 | 0.19, 0.16, 0.17 |
| rustls | 0.46, 0.48, 0.43 | 0.37, 0.39, 0.32 |
| Its unbuffered interface | 0.44, 0.43, 0.43 | 0.33, 0.35, 0.31 |
| **Its cipher, straight from and into the block, in TLS's records** | 0.39, 0.44, 0.39 | 0.27, 0.29, 0.27 |
| The same with one record a frame | 0.37, 0.37, 0.30 | 0.28, 0.26, 0.25 |

The unbuffered interface of 0.23 still allocates and copies every record, both ways. Larger records are no longer TLS, and would
gain 0.06 in sending. So the records stay standard, and a test runs them against rustls's own. rustls does the handshake and
derives each key, through the interface that it has for kernel TLS. Kernel TLS itself was not in this kernel.

Most of what is left is TCP, which over a virtual cable includes the receiver's half.

## Finding the uplink's rate

A store starts at 40 MB/s, and raised that only after measuring it, three round trips later. Now each delivery raises a trial rate, until a queue
of 5 ms shows. In the schedule's model, with 20 ms of round trip, milliseconds lost; the longest queue:

| | 1 Gbit/s | 2.5 | 10 |
|---|---|---|---|
| Before | 70; 36 | 161; 37 | 265; 30 |
| **A byte more in the window for each delivered** | 36; 41 | 63; 37 | 110; 38 |
| Two bytes more | 33; 61 | 52; 31 | 108; 51 |
| Starting at 80 MB/s too | 20; 37 | 42; 38 | 96; 34 |

The last doubles the first queue on a link of 100 Mbit/s, to 207 ms. An existing test caught the first trial going on for ever where no queue is reported, so it now ends when the rate stops rising.

A connection carries 3 MB a round trip, and a keeper opened more only once a tenth of a second had shown the need. It now opens all of them as soon as
the first is half full. And the blocks on the link no longer count against the 192 that are read ahead from the bucket. Neither was measured by itself.

## Where it ends

On an idle machine, at `601b6d56`, with the slabs and the new read path too. The builds took turns:

| | Now | `01544c6b` |
|---|---|---|
| `desk`, DPX: the peers' CPU seconds a GB read | 0.91, 0.85, 0.85 | 1.07, 1.43, 1.17 |
| `crowd` at 10 Gbit/s: the store's CPU seconds for 5.1 GB of DPX | 7.85, 7.89, 7.89 | 7.71, 8.44, 8.63 |
| For 3 GiB of noise | 9.81, 9.72, 9.83 | 9.95, 10.4, 10.1 |

The goal for a peer was 0.3 to 0.5, and is missed. The store hardly gained: it spends 3 s a GB, where reading, hashing and sending need about 0.7. The rest
has not been profiled. The suspect, for both, is handing each block from thread to thread. No run has shown a store filling 10 Gbit/s, from a folder or from S3.
