# D89: some blocks never get three copies (open)

**Found by** an independent test of scale.

**Showed.** `lab bench churn --machines 60 --working-set 256MiB --cache 64MiB` gave up in its set-up, with 15 blocks short.

**Cause.** There are two. A keeper that has more than its share of the blocks by chance gives up third copies. And a copy that one full cache evicts is not made again, however much room the office has.

**Tried, and undone.** A keeper kept every copy while within two deviations of its share, and replaced evicted copies while today's work fitted three times.
With both, that benchmark got through its set-up, in its one run. But the simulator's full offices then made more copies than they may, in at least 19 seeds of 400.
Waiting 1, 3 or 10 s before replacing a copy, and asking for a wider margin, did not end that. The likely reason is that a keeper judges its office's room by a few blocks.

**Test.** `known_bug_d89_*` in `placement/working_set.rs` shows the first cause.
