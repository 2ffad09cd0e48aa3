# H26: a caller that froze filled the hub with replies

**How it showed.** A machine that asked for a thousand listings and stopped reading cost the hub over a gigabyte.

**Cause.** Only requests counted against a connection's budget.

**Fix.** The hub makes eight large answers at a time for a connection, and each keeps its turn until it has been sent, so a slow caller only waits.
For every protocol, a connection with 256 MiB of replies unsent is closed.

**Test.** `bounds::a_machine_that_asks_and_then_freezes_costs_the_hub_little_memory` and
`a_caller_is_dropped_before_its_unread_replies_pass_the_budget`.

**Cost.** A connection's ninth query waits for one of the eight before it.
