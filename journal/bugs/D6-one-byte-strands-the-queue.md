# D6: one bad byte put every queued save out of reach

**Seen.** With one byte of the log or of a row altered, neither the mount nor `export-queue` would start.

**Cause.** Any damage before the last commit was an error of the whole queue.

**Fix.** A start skips a damaged commit and keeps those after it. It copies every sound row out of a damaged database, going
round bad pages by key, and replaces a first page that SQLite cannot read. A save whose record is lost is set aside, and its
number is never given to another.

**Left.** The unit of loss is a commit or a page, so saves that shared a sync go into `set-aside` together. A queue with a whole
file missing, or with a database older than its logs, is still refused. That loses nothing, and the file can be put back. Going on from
an older database could give a queued save the record of a later one, since their numbers come round again.

**Upper pages.** Going by key lost every row below a damaged upper page: 199 of 200 for a table's top. A start now also reads each
page that SQLite's pointer map says is in use, as if it were the top. Scanning the whole file would bring deleted rows back from
free pages. A database from before the map, which has never been shrunk, is still gone through by key alone.

**Test.** The journal's `damage_tests`; `queue_faults::one_bad_byte_in_the_log_*`. The test that a damaged commit is an error is
replaced by one that it is set aside.
