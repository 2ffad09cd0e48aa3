# T70: a deleted folder could not be restored after one of its files

**Found by** an independent test of saves.

**Showed.** `restore` said that it was not in the trash.

**Cause.** Only a restore of the folder itself kept the record of its deletion.

**Fix.** It is also kept when a file revives the folder, or prevents its deletion. The rest is refused if some of it has expired.

**Test.** `t70_*` in `studio/truthful/restoring.rs`.

**Left.** A folder that an earlier release revived has no such record. Use `--at`.
