# W24: A copy into an `O_SYNC` file was no save, and a time set on a draft was lost in a crash

**How it showed.** Both calls returned, the mount was killed, and the change was gone.

**Cause.** Only `write` looked at `O_SYNC`. Attributes of a draft with unsaved bytes were left for its `close` to
sync.

**Fix.** `copy_file_range` saves as a synchronous write does, and attributes are on the disk before the call returns.
They belong to the draft, so they go wherever its bytes go after a crash.

**Test.** `writers::w24_*`.

**Cost.** One more sync of the journal for each such call, as `cp -p` and `tar` make before they close.
