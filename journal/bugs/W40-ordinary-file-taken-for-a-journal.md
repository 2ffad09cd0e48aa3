# W40: a read of 100 bytes made any file a database (open for a file of whole pages)

**How it showed.** A program read 100 bytes of `travel` through a handle that could write, and then wrote `travel-journal`. That was never sent, and
was deleted when `travel` was closed. And after `head -c 100` of a clip, a failed read gave EREMOTEIO in place of EIO.

**Cause.** The fixes of W9 and W29 knew SQLite by the size of its first read alone.

**Fix.** EREMOTEIO needs a database's header, or SQLite's locks. For its journal to stay here, the file may also be a whole number of pages, as a
new or encrypted database has no header. SQLite reports a failure of that first read as a "disk I/O error" already.

**Test.** `databases::w40_*` and `outages::r10_with_no_store_*`, which failed before.

**Left.** The same three steps on a file that is empty, or a multiple of 512 bytes (`known_bug_w40_*`). To ask for the header there would send the
journals of new and encrypted databases, which can corrupt a colleague's commit. Looking at what the journal comes to hold was not attempted.
