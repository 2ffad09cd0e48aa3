# Y8: revoking a departed node revoked its running namesake

**Found by** an independent test of release 1.

**How it showed.** `admin revoke render01` shut out tonight's node, and last night's data folder still mounted. The console could not find a departed node, and said that a revoked one needed a new invitation.

**Cause.** Departed nodes were searched only if no other machine had the name.

**Fix.** `revoke` and `let-go` share one search, which includes them, and lists the ids if a name has several meanings. The console lists and revokes departed nodes, and says that the token still works.

**Test.** `console::people::y8_*` among the studio's tests.

**Cost.** Each of those commands reads the whole list of departed nodes.
