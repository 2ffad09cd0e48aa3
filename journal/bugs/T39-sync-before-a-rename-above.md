# T39: `sync PATH` did not wait for the rename that put PATH there

**Seen.** After `mv wip final`, with a render uploading in `wip/020`, `sync final/010` succeeded while colleagues had no `final`.

**Found by.** An independent tester of the commands.

**Cause.** It waited only for changes to PATH and below it.

**Fix.** It also waits for those that make or move a folder above it (`Drive::progress_at_path`).

**Test.** `truthful::syncing::t39_*`.

**Cost.** Such a `sync` waits for the uploads that the rename waits for.
