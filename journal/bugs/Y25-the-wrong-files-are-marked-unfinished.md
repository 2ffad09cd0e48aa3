# Y25: a crash marks the wrong files as unfinished

An independent test of release 1 found it.

**How it showed.** An append cleared the mark, so a fragment replaced a whole file. A file that had just been closed, or was only open, could never be renamed over another or linked.

**Cause.** Every writer that the kernel had not released was marked, and any open of an empty file counted as a rewrite.

**Fix.** The record says how far each writer has got (`volume/unfinished.rs`). A change that is refused after the crash marks its file too. Only emptying or creating clears the mark, and a link's copy inherits it.

**Test.** `takeover::y25_*`.

**Cost.** One entry in memory at a writer's first change after each save, and one more look at the drive for each `close` and `fsync`.
