# O94: a peek at a save made here excused missing a colleague's

**How it showed.** `calls` 300567989. An editor had peeked at another program's save, so it was behind only its own user. The file was renamed, a
colleague saved it, and the editor deleted that unloaded. Nobody was told.

**Found by.** The simulator.

**Cause.** A rename can carry how far behind a program is without its record, as to a backup's name. `fall_behind` went by records, so the mark stayed local.

**Fix.** A colleague's version puts those behind too.

**Test.** `renamed_unread::o94_*`.
