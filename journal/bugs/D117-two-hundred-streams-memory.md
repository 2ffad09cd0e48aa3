# D117: two hundred streams took over 250 MiB (open)

**Found by** `two_hundred_streams_share_one_budget_of_memory`, once, in a run of the whole suite: the peak was 252.5 MiB, where 250 are allowed. The test is unchanged, and can fail again.

| Build, and what ran beside it | Runs | Peak, MiB |
|---|---|---|
| Debug, beside other runs of this test | 24 | 163 to 186 |
| Debug, beside the whole suite | 8 | 188 to 218 |
| Release at 9b08aa06; after the work on the read path | 3; 3 | 166 to 174; 170 to 177 |

So the usual peak has not grown, and other load raises it. **The cause is not traced.**

**Wrong guess.** Read-ahead's memory grows with the rate, but that rate is each file's, so these streams share the least budget of 40 MiB.

**Tried.** Copies that wait for a slow disk can take 48 MiB. With 32, eight runs on an idle machine took 165 to 185, which is no change, and a comparison beside a busy disk timed out.
It was not kept, since it would drop the office's copies sooner for no gain that was shown.

**Next.** Count the blocks that are partly received at the peak. The store's window bounds them, and it grows with the round trip, which busy processors lengthen.
