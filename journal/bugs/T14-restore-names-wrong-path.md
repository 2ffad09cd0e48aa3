# T14: `restore` named a path that it did not restore

**Seen.** It printed `final.mov`, though the content had come back under a spare name.

**Cause.** It reported the plan's path.

**Fix.** It reports where the hub has the file afterwards, and frees names before it fills any.

**Test.** `truthful::restore_names_where_each_file_went_*`.

**Cost.** One query for each file restored.
