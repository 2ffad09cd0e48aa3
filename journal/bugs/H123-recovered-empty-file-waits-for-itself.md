# H123: a recovered empty file was held behind itself

**Found by** an independent test of backups, restores and upgrades.

**Showed.** After a loss of history, `sync` failed until a person dealt with each empty file.

**Cause.** The copy counted as a marker, and waited for the lost save that it brought back.

**Fix.** A recovered copy is no marker for being empty.

**Test.** `h123_lost_empty_files_come_back_and_hold_nothing_up`.
