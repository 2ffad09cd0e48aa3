# T3: `import` said "verified" without a faithful copy

**Seen.** It exited 0 with one of two spellings missing, with a file that had become a conflict, and with a torn copy of a
mapped source.

**Cause.** It compared names as the source does, never looked at the hub's verdict on the rename, and compared the copy with
what it had read.

**Fix.** Names that are one in the drive are reported on every run. The source is hashed again after the copy is archived. A
file counts only if it has its name after the next sync, and any open conflict at an imported path is reported.

**Test.** `truthful::import_fails_while_*`, `import_reports_a_source_*` and `import_tells_the_author_*`.

**Cost.** The source is read twice. A later change that keeps size and time is still skipped by the next run, as documented.

**A time past 2262** is kept as the last that the drive has. The import blamed a colleague for that, and could never succeed. It now
compares times as the drive keeps them: `truthful::importing::a_file_dated_past_*`.

**A file that the importer had deleted.** Once imports [caught up](../catching-up.md), a second one left it deleted, named it and exited 0. Someone who deletes a file to import it afresh then has neither the file nor a failure.
Bringing it back would undo a deliberate deletion, and failing at every run would leave a nightly import failing for good. So it stays deleted, and the first import that finds it so fails, and says how to have it back.
A colleague's deletion, and any move, is work on the drive and fails nothing. Test: `import::t3_*`, which failed before.
