# W85: a farm node follows a folder or a link that has just been replaced

**Seen.** Both nodes have `--wait-for-hub all`, and B has read `latest/f`. A runs `ln -sfn v2 latest` while B's uplink drops for half a second.
B's next `cat latest/f` waits for the hub, and then gives `v1/f`. After `mv v1 v0; mv v2 v1` it likewise reads and lists the old folder, and misses the new one's files.
A `stat` alone gives a replaced file's old size. With no fault, on a busy machine, one of eight folders that were renamed over an empty one was missed.

**Cause.** The kernel walks the path with the names that it has cached. The mount first hears of the call at the `open`, or at a missing name, and only then catches up.

**Fixed** with [F7](F7-old-file-after-a-rename.md), by the first of the two mends that were weighed:

| Mend | Cost |
|---|---|
| Cache no name, and catch up at each lookup | A round trip for each part of a path |
| Answer ESTALE if the news replaced a folder or a link since the walk began | The mount is not told when a walk begins. The kernel retries once, and opens already use that retry |
