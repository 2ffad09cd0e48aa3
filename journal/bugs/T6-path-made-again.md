# T6: what was at a path that had been made again could not be found

**Seen.** After `rm -r shots; mkdir shots`, `trash` was empty, `history` denied its files, and `restore --at` said that nothing
had changed.

**Cause.** A path was resolved to one id, and stopped at whatever was live.

**Fix.** `Query::Occupants` gives all that has a path or was deleted from it, through deleted folders too. `trash` and `restore
--at` take all of them, `restore` the last deleted, and `history` the live one or else the last deleted.

**Left.** `history` lists one file, since version numbers are a file's own (`truthful::known_bug_t6_*`). What was renamed away
is restored under its new name, and the refusal says so.

**Test.** `truthful::a_path_that_was_made_again_*`.

**Cost.** A new query. It follows the latest page's worth at each name.
