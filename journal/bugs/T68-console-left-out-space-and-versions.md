# T68: the console left out deleted projects and earlier files

**Found by** an independent test of the console.

**Showed.** `usage` and `history` had rows that it lacked.

**Cause.** It listed only live projects, and one file of each path.

**Fix.** Both have a table of their own.

**Test.** `t68_deleted_projects_and_a_paths_earlier_files_are_shown`.
