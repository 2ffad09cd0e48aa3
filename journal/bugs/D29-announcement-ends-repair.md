# D29: one odd announcement ended a keeper's repair

**Seen.** After an announcement that named the keeper's generation as 2^64 - 1, the keeper ignored every honest one.

**Cause.** The keeper took its own generation, and the sender's, from the message.

**Fix.** Generations come only from the roster. An announcement that is ahead of it is answered `Early`, and made again
after 100 ms.

**Test.** `one_announcement_with_a_wrong_generation_does_not_end_repair` in `swarm`.

**Cost.** After a restart, a keeper may hear of copies a tenth of a second later.
