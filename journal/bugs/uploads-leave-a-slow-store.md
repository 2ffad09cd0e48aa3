# A workstation left a well store in mid-upload, and sent 53 MB for 34

**Seen.** `s3::half_broken::a_fast_link_that_turns_slow_*` failed 15 runs of 274, all on a very busy machine. The workstation moved to the other store and came back within 0.6 s.

**Wrong guess.** That a starved store had missed its pings. A store that was doubted is not returned to for three seconds, so the quick return points to `is_impaired`, which has no such wait.

**Cause.** The store's window had opened on the fast link, so all of a save's 24 blocks shared the slow one. An upload shows no progress until it ends, and at 20 Mbit/s
the smallest ends after just 5 s. That is also how long a store waits before it says that writes are not ending; the allowance for the link still had the fast rate.
The workstation then sent all 24 to the other store, while the first went on uploading them. They are the extra 19 MB. Load only tipped the balance: at 10 Mbit/s it happened on the first try, with 53,420,178 bytes.

| Option | Verdict |
|---|---|
| More patience in the store | A slower link beats any figure, and a real stall is left later |
| Count an upload's bytes as they go | The kernel takes a whole block at once |
| Have the store try an empty write | It passes where only large packets are lost, and helps nothing when the store's process pauses |
| Move one upload first, and the rest only if it ends before them | Chosen (`store/src/client/leaving.rs`). It is how the store's own window tells a stall from a slow link, and needs no figure |

Small blocks, blocks that a reader waits for, reads, and uploads whose store is unreachable still move at once.

**Test.** `nor_is_one_that_turns_so_slow_*`, which failed without the fix.

**Cost.** When a store really stalls, large uploads that were under way move one block's time later. A false alarm still costs each workstation one block.
