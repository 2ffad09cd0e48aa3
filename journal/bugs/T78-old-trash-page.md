# T78: an old trash page restored an old version

**Found by** an independent test of the clients.

**Showed.** The file had been restored, saved and deleted again meanwhile.

**Cause.** The form said only that the file was deleted.

**Fix.** It names the last version too, and the console refuses it if that has changed.

**Test.** `t78_a_trash_page_that_has_missed_a_later_save_restores_nothing`.
