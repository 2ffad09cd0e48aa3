# T13: restoring to before a folder existed trashed its files

**Seen.** The refusal was skipped if one older file had been moved into the folder and changed.

**Cause.** It looked at the path's age only when every step was a deletion.

**Fix.** The history of all that has had the path is always asked whether it existed then.

**Test.** `truthful::restore_names_where_each_file_went_*`.

**Cost.** A time at which the path was in the trash is refused too, as the manual says.
