# A30: a late grant undid its withdrawal

**Found by** an independent test of the hub.

**Showed.** A right was withdrawn. When a cut-off leader rejoined, the user had it again.

**Cause.** The first copy of the earlier grant was delivered after the cut. No administrator's command had an id, a deadline or an order.

**Fix.** A command that another can undo carries a ticket: an id, the log's index when it was issued, and a deadline 15 s later. The ledger carries out an id once, and refuses a ticket that has expired or is older than the last command on its subject. A sender that is still waiting gets a new one. That covers grants, users, invitations, retention, quotas, purges, warm orders, addresses and replacing the bucket.

**Test.** `a30_a_grant_that_arrives_after_its_withdrawal_changes_nothing` and `a30_a_command_counts_once_within_its_term_and_before_any_later_one`.

**Cost.** One more round trip for each such command. One that loses the hub half way takes 15 s to fail.
