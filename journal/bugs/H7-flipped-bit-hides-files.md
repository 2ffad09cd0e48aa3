# H7: one flipped bit hid files

**How it showed.** A bit flipped in an inner page of `state.redb` gave a listing with names missing and no error, and a backup that could not be
restored.

**Cause.** Rows have checksums, but the pointers to them were never checked: redb checks pages only when it repairs a file.

**Fix.** A start checks every page of the state, as it did of the log. Both files then note a checksum of each page that is read or written, and every
later read must match. That also catches a pointer to an older copy of the right page, which no check of the rows' order could. A replica that meets
damage stops.

**Test.** `a_damaged_pointer_never_hides_rows_whether_the_replica_was_stopped_or_running`.

**Cost.** A start reads the whole state from disk, which on a hub of millions of files may take minutes; that was not measured. The checksums take a
thousandth of the file's size in memory.
