# E8: `--daily` did not keep a deleted file's midnight version

**Found by** an independent test of retention and purging.

**Showed.** `restore --at` refused the whole folder.

**Cause.** As [E7](E7-restore-shortens-a-term.md): only the term of the trash applied.

**Fix.** The longer term holds.

**Test.** `e8_a_deleted_version_that_saw_a_midnight_has_the_daily_term`.
