# W3: A file that was once emptied counted as being replaced for ever

**How it showed.** A killed appender lost its lines after a log rotation, and SQLite lost committed rows after a
truncating checkpoint.

**Cause.** `replacing` was set for the draft, and no save reset it.

**Fix.** It belongs to the writer that emptied the file, and each save settles it (`Drive::settle`). Files that stay
on the workstation are never being replaced.

**Test.** `cut_short::w3_a_file_is_no_longer_being_replaced_once_it_has_been_saved`.

**Cost.** None. What follows an `fsync` in mid-replacement is saved after a kill, as on a local disk.
