# T21: the console said "cannot be done" of what it had done

**Seen.** It showed after revoking the console's own replica, or giving up one's own access.

**Cause.** The form led to a page that the visitor could no longer open. A machine that revokes itself is also shut out
before the hub's answer.

**Fix.** Such forms confirm on a page that needs no hub. `HubClient::revoke` takes being shut out for the answer when the
machine is its own, for the command too. A direct confirmation alone was not enough for the replica.

**Test.** `console::honest::a7_t21_*` and `t21_t22_*`.

**Cost.** None.
