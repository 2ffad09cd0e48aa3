# D64: behind a long queue, a neighbour's upload passes for an outage

**Seen.** One workstation uploaded while another read ten cold files of 30 KiB, a second apart. The lab's router queues 1 MiB. Each row is one
run of a debug build on a loaded machine.

| Uplink | The queue, when full | Reads that gave EIO |
|---|---|---|
| 1 Mbit/s | 8.4 s | 10 |
| 2 Mbit/s | 4.2 s | 0, and three took 6 to 8 s |
| 4 Mbit/s | 2.1 s | 2 |
| 10 Mbit/s | 0.8 s | 0 |

**Cause.** The uploader knows of the queue that it builds, and allows for it. To its neighbour, two silent seconds are a cut.

**Not fixed.** Waiting longer would break the promise that an offline read fails at once. The uploader would have to keep its queue short, or tell
its office of it. Neither was tried.

**Test.** None, since whether TCP fills the queue is a matter of chance.

On a busy machine `w62_so_does_one_whose_saves_are_slow_to_commit` meets this in about one run in fifteen. The waiter goes offline behind the upload, and is given the lock locally. That is open.
