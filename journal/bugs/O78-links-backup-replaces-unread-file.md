# O78: a symlink's backup replaced a colleague's unread file

**How it showed.** `f` was a link, and Bob had saved `f.old`. Ann's `cp -b -S .old x f` replaced it, with only a notice.

**Found by.** An independent tester of O74's fix.

**Cause.** O74's fix sent the link's rename as it stood. Only a rename that is taken back was marked as a backup, which the hub may leave out.

**Fix.** A link's rename over a file at its backup's name goes as a backup, followed by the link's removal.

**Test.** `renamed_aside::o78_*`.
