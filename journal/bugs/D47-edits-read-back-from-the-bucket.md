# D47: each save of an open file read its earlier edits back from S3

**Found by.** An independent tester of the fix for D43, which caused it.

**Seen.** 40 small edits, each with `fsync`, took 629 MiB out of S3. In SQLite, 75 commits of one row took 1.6 GB.

**Cause.** Each save of a draft offers the blocks of its earlier saves again, and said that it had only just got them. So the store believed no earlier hash.

**Fix.** The offer counts from when the draft was begun. Both cases then read nothing.
Two earlier tries missed SQLite, whose saves are patched copies in a draft of their own. A draft now inherits the time from the snapshot that it is built on.

**Test.** `stores::huge_files::the_saves_of_an_open_file_*`, which was seen to fail.

**Limit.** A hash is believed for a minute, so a file that stays open and keeps being saved has its edited blocks read once a minute.
