# Y9: an ephemeral token for an admin's name made any number of admins

**Found by** an independent test of release 1.

**Cause.** The hub refused the invitation's `--admin`, and did not look at the user that it named.

**Fix.** An ephemeral machine is an editor wherever its user is an admin. It cannot sign a browser in either, since that would have all of its user's rights.

**Test.** `leaks::y9_*` in the ledger's tests, and `console::people::y8_y9_*` among the studio's.
