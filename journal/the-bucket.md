# A real bucket

## The problem

The store was written over a folder, where a request is quick and a failure is final. Over S3 behind a proxy that
delays and fails requests, 8cbe9d0 gave every reader EIO after two seconds of throttling, used a third of the link at 50 ms a
request, read a LAN-first save back three times over, and took 118 s over the receipt of a 200 GB file.

This page was written from the code and from `rushes lab bench bucket`. The options that were set aside were not timed.
The hedging of blocks was later [replaced](half-broken-buckets.md).

## What was chosen

| Fault | Rule | Instead of |
|---|---|---|
| A request fails | Each is repeated for 30 s, as long as a program waits | The S3 library's retries, which would hide a bucket that is away and be timed as one request |
| A request stalls | A second is raced against it once it is late, by an estimate like TCP's. At most 24 at once | A fixed delay, which suits one bucket. With no cap, an overloaded bucket is asked for twice as much |
| Receipts are slow | A tree is walked a level at a time, 128 requests at once | One request after another. Whole subtrees were marked too, until [D2](bugs/D2-deduplicated-against-lost-blocks.md) |
| Saves are read back | The store remembers which blocks are present, and the children of index blocks | Reading a block to learn either |
| Absent blocks are polled for | Absence is believed for a minute, and stores tell each other what they store | Asking the bucket again for each waiting reader |
| `If-None-Match` is ignored | The bucket's id is read before it is written, and read again a second later | Trusting the condition, which renamed the bucket at each start |

A folder gets no retries and no hedges: a disk that is slow or has failed gains nothing from them.

One run on a shared machine gave 0.93 to 0.95 of the link, nothing read back, 1.8 s for the 200 GB receipt, and 0.3 to 0.5 s
after one changed byte.

## What went wrong, and what is left

- Marks are empty writes, and were first timed together with lookups. Each looked late and was sent twice: 32 requests where
  16 do. Each kind of request now has its own estimate.
- Reads of 512 MiB took 1.12 to 1.16 times that from the bucket, probably in hedges. That costs the bucket, and not the uplink.
- Chaos runs over a folder, so only the tests and the crowd's `throttle` case throttle a bucket.

## The receipt did not wait

An upload waits out an outage of 30 s, but the receipt after it failed at once. The last blocks can be answered some 60 ms before a
workstation hears that the bucket is back, so a throttled save was now and then started again. The test of throttling showed it once in
five whole runs of the suite. The receipt now waits as its blocks did (`4ce906f`), and that test then passed 24 runs of 24, six at a time.
