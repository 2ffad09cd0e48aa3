# X5: a card's hash list named files that never left the desk

**Showed.** A card that had been browsed on Windows had `Thumbs.db` and `desktop.ini`, and its hash list named both. After `cp -r`, verification failed on every other machine, while the copier was told that all was archived.

**Cause.** Those names stay on their workstation, and no report counted the ones that are caches.

**Options.** Sending them when a hash list names them would mean reading hash lists, and the next colleague's Explorer would then conflict with them. A notice when a marker is saved above one misses a file that is copied after the marker,
and `cp` goes in any order. Failing `sync --archived` would fail it in every folder that a Mac has opened.

**Fix.** `rushes status` and `rushes sync --archived` name every such file under their path, and `status` no longer says that everything is archived.

**Test.** `names::x5_*`, which failed before.

**Cost.** `sync --archived` asks for the status once more. It still exits 0, so a script that wipes the card must read `never_sent` in `rushes status --json`.

## Release 2

**Showed.** An independent test wiped a card after `sync --archived` had exited 0, in that way and in another: a colleague had renamed the folder, so the path matched no save.

**Fix.** It fails for a path that does not exist, or that is renamed while it waits. If any file is never sent, it reads the hash lists above and beside that file, and fails if one names it (`artist-cli/src/hash_lists.rs`).

**Rejected.** Failing whenever there is a hash list would fail every verified card that Finder has browsed, and need a flag to get past.

**Test.** `names::x5_*`.
