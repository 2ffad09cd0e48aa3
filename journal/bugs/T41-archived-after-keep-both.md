# T41: `sync --archived` passed over a side that was kept as a file

**Found by.** An independent tester of the commands.

**Cause.** It knew unarchived content only by the files that this workstation had saved it to. `resolve --keep both` makes a new one.

**Fix.** If this workstation has other unarchived content, the hub is asked what the files under the path hold now.

**Test.** `truthful::syncing::t41_*`.

**Cost.** In that case it lists the whole tree under the path.
