# W40: a read of 100 bytes made any file a database

**How it showed.** A program read 100 bytes of `travel` through a handle that could write, and then wrote `travel-journal`. That was never sent, and
was deleted when `travel` was closed. And after `head -c 100` of a clip, a failed read gave EREMOTEIO in place of EIO.

**Cause.** The fixes of W9 and W29 knew SQLite by the size of its first read alone.

**Fix.** EREMOTEIO needs a database's header, or SQLite's locks. For its journal to stay here, the file may also be a whole number of pages, as a
new or encrypted database has no header. SQLite reports a failure of that first read as a "disk I/O error" already.

That is still a guess, so the journal's content has the last word. SQLite writes the first eight bytes in one piece: the rollback magic, zeros, or
the log's magic. Any other write or copy there makes the file an ordinary new one at once, so a crash after its `close` loses nothing. And a
shared file that begins otherwise is not adopted as a journal when a program with no lock opens it to write.

**Test.** `databases::w40_*` and `outages::r10_with_no_store_*`. All were seen to fail before, except `w40_however_*`, which was written with the fix.

**Cost.** One more look at the drive for each write to a file's first eight bytes, and for each `copy_file_range`.

**Zeros and empty files.** After the same three steps, a file that was empty or began with eight zero bytes was still deleted. Now a file has to
prove that it is a journal: SQLite writes a whole header, with its sector and page sizes, before anything else. Any earlier write makes the file ordinary.
If its database has shown neither a header nor SQLite's locks, so does its `close`, or the end of that database. Only the journal that is opened
is then taken from the hub. `w40_so_is_a_file_*` and `w40_a_file_that_never_had_*` failed before.

If a program writes over the head of a journal that SQLite is using, that file is shared from then on.
