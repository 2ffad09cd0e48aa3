# V5: a working folder listed as empty after a large `find`

**Seen.** A program that stood in a folder found it empty, and could create nothing there, once another had walked
more than `max-view-entries` names.

**Cause.** Eviction forgot the folder's own entry with its parent's listing, so its node no longer led anywhere.

**Fix.** The parent of each evicted folder is remembered, and using the folder lists the way down to it again.
Offline, that is an error and never an empty folder.

**Tests.** `v5_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** Memory for up to a million folders' ids. A file that is open only to read is not remembered: it reads on,
but must be opened again to be locked.
