# H20: replacing a replica twice left a dead voter

**How it showed.** If a replacement was lost before it voted, the next one joined beside the original, and one more failure stopped the hub.

**Cause.** The leader followed only one link of "replaces".

**Fix.** It follows the whole chain, through the ledger, which also knows replacements that never ran. All of them are removed and revoked.

**Test.** `hub_faults::outdated::a_replacement_that_is_itself_replaced_leaves_no_dead_voter`.

**Cost.** None.
