# T74: one long path stopped `export-queue`

**Found by** an independent test of the commands.

**Showed.** With a queued save at a path of over 4,096 bytes, nothing was exported.

**Cause.** Whole paths were given to Linux, for every folder before any file.

**Fix.** Each save's folders are made and opened name by name, and a failure is that save's alone.

**Test.** `t74_a_save_at_a_very_long_path_is_exported`.
