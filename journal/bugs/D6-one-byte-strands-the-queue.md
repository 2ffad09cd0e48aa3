# D6: one bad byte put every queued save out of reach

**Seen.** With one byte of the log or of a row altered, neither the mount nor `export-queue` would start.

**Cause.** Any damage before the last commit was an error of the whole queue.

**Fix.** A start skips a damaged commit and keeps those after it. It copies every sound row out of a damaged database, going
round bad pages by key, and replaces a first page that SQLite cannot read. A save whose record is lost is set aside, and its
number is never given to another.

**Left.** The unit of loss is a commit or a page, so saves that shared a sync go into `set-aside` together. A queue with a whole
file missing, or with a database older than its logs, is still refused.

Damage to one of the few upper pages of a table loses the way to all the rows below it. That is reported, and they are in the
database that is set aside, but nothing digs them out.

**Test.** The journal's `damage_tests`; `queue_faults::one_bad_byte_in_the_log_*`. The test that a damaged commit is an error is
replaced by one that it is set aside.
