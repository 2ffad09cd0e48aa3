# Y10: a person who was removed from a gateway stayed signed in to the console

**Found by** an independent test of release 1.

**Cause.** Only `gateway password` signed them out.

**Fix.** `gateway remove` does so once their mount has stopped. If the hub is away it still removes them, fails, and names the revocation that ends their sessions.

**Test.** `console::people::a34_*` among the studio's tests.
