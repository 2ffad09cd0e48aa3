# D23: late news ended protected repair, and a wanted block was seldom asked for

**Seen.** Found by reading. A holder's old announcement, overtaken by its answer to an order, passed for a release. Among
thousands of damaged blocks, one that a reader waited for was seldom named to offices.

**Cause.** The keeper compared the announcement with what the answer had told it. Pings named damaged blocks at random.

**Fix.** Only a holder that has itself announced a protected copy can announce its release. Half of each ping is for damaged
blocks that readers wait for, and stores tell each other those first.

**Test.** `older_news_that_an_orders_answer_has_overtaken_*` in `swarm`, and `faults::a_block_that_a_reader_waits_for_*` in
the store's tests.

**Cost.** A few bytes for each protected copy in a keeper's memory.
