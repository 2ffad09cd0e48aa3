# T75: `export-queue` dropped times, modes and attributes

**Found by** an independent test of the commands.

**Showed.** It succeeded, and said nothing.

**Cause.** Only bytes were written.

**Fix.** They are set. If the disk refuses, that save is reported.

**Test.** `t75_an_exported_save_has_its_time_mode_and_attributes`.
