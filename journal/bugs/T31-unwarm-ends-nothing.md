# T31: `unwarm` succeeded, and the order stood

**Seen.** It exited 0 for a folder inside a warm one, above one, or made again since. `unpin` denied a pin that had been renamed offline.

**Cause.** `unwarm` went by one id, and `unpin` by the path at the pin's last review.

**Fix.** Both end all that is at or under the path, by id and by path, and name what still covers it from above.

**Test.** `truthful::letting_go::*`.

**Cost.** `unwarm` lists the orders first.
