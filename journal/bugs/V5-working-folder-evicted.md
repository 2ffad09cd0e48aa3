# V5: a working folder listed as empty after a large `find`

**Seen.** A program that stood in a folder found it empty, and could create nothing there, once another had walked
more than `max-view-entries` names.

**Cause.** Eviction forgot the folder's own entry with its parent's listing, so its node no longer led anywhere.

**Fix.** The parent of each evicted folder is remembered, and using the folder lists the way down to it again.
Offline, that is an error and never an empty folder.

A file that was open only to read lost its folder in the same way, and locking it gave ESTALE. The mount now tells the drive of every open
and release, and the folder of an open file is never forgotten.

**Tests.** `v5_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** Memory for up to a million folders' ids. The view can pass `max-view-entries` by the folders of open files.
