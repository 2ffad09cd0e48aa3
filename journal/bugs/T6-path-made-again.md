# T6: what was at a path that had been made again could not be found

**Seen.** After `rm -r shots; mkdir shots`, `trash` was empty, `history` denied its files, and `restore --at` said that nothing
had changed.

**Cause.** A path was resolved to one id, and stopped at whatever was live.

**Fix.** `Query::Occupants` gives all that has a path or was deleted from it, through deleted folders too. `trash` and `restore
--at` take all of them, and `restore` the last deleted.

**History** at first listed one file, since version numbers are a file's own. The earlier files' items now count back from -1,
so the present file keeps its numbers, and each number still restores its own line. In JSON they are nested: scripts
take the list for one file's, and would count a version twice.

What was renamed away keeps its history under its new name, and `restore --at` says so. Listing it at both names would also show
every file's history at each scratch name that it had passed through.

**Test.** `truthful::a_path_that_was_made_again_*` and `truthful::earlier_files::*`.

**Cost.** A new query. It follows the latest page's worth at each name. `history` makes a query for each of those files.

**A folder that stays in the trash.** With its name taken, a restored folder only gives up its files. `restore` then chose it again each
time, said "Restored", and never reached an earlier one. It now passes over a folder with nothing left to give.
