# T46: `admin verify PATH` skipped what had been deleted from PATH

**Seen.** It passed while a file that `trash PATH` listed had rotted, if the folder had been made again.

**Found by.** An independent tester of the commands' fixes.

**Cause.** It took only what has the path now.

**Fix.** It takes everything that has had it, as `trash` and `history` do. A deleted path can be verified too.

**Test.** `truthful::earlier_files::t46_*`.
