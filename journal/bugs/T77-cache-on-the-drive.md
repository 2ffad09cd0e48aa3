# T77: a cache on the drive was accepted through a symlink

**Found by** an independent test of the commands.

**Showed.** The mount started, with its cache under its own mount point.

**Cause.** The path was compared as typed.

**Fix.** Each part of it that exists is resolved first.

**Test.** `t77_a_cache_on_the_drive_is_refused_under_any_name`.
