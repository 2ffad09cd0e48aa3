# W53: a reservation lapsed while its extension waited for an upload

**How it showed.** Ann saves a reserved file on a slow link, and runs `reserve` again in good time. The reservation ends, and her save is a conflict.

**Found by.** An independent tester of the promises.

**Cause.** Every request waited for the earlier changes to its file, and the command first waited three seconds for the queue.

**Fix.** An extension waits for neither. The hub extends a scope that its holder has deleted, as what takes its place may be that very upload.

**Test.** `reservations::w53_*`, which failed before.
