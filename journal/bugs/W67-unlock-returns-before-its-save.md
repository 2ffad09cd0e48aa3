# W67: an unlock returned before its save was on disk

**How it showed.** A program wrote under `flock` and unlocked. The power went at once, and the write was gone, though other programs could have read it as a version.

**Found by.** An independent tester of the core promises.

**Cause.** An unlock takes a snapshot as `fsync` does, but did not wait for the journal.

**Fix.** It waits, and so does making an exclusive lock shared, if anything was unsaved.

**Test.** `power_cuts::w67_*`.

**Cost.** One sync for each unlock that follows a write.

The same tester found that `sync -f` does not save open files. Linux does not pass that call to such a mount, and the manual now says so.
That breaks no promise: only `close`, `fsync` and an unlock say that a file is saved, and saving every open file would publish half-written replacements.
