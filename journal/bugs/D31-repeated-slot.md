# D31: a repeated slot exhausted a keeper's memory

**Seen.** A 20 KB announcement took 610 MiB.

**Cause.** The keeper collected a slot's records once for each time that the message named it.

**Fix.** The slots are a set. Lists of holders from keepers are cut to the roster, and a store's lists to what it may send.

**Test.** `an_announcement_that_repeats_a_slot_costs_little_memory` in `swarm`.

**Cost.** None.
