# W24: A copy into an `O_SYNC` file was no save, and a time set on a draft was lost in a crash

**How it showed.** Both calls returned, the mount was killed, and the change was gone.

**Cause.** Only `write` looked at `O_SYNC`. Attributes of a draft with unsaved bytes were left for its `close` to
sync.

**Fix.** `copy_file_range` saves as a synchronous write does, and attributes are on the disk before the call returns.
They belong to the draft, so they go wherever its bytes go after a crash.

**Test.** `writers::w24_*`.

**Cost.** One more sync of the journal for each such call, as `cp -p` and `tar` make before they close.

## A temporary file's attributes

An independent test of release 1 found the rest. A crash within 20 ms of a `chmod` on a closed temporary file undid it, and its program then renamed the file into place.

**Cause.** Such a change is answered unsynced, since the coming rename syncs it.

**Fix.** The takeover's record has it until the disk does, and a successor makes it again (`volume/patches.rs`). Syncing each would have doubled rsync's syncs.

**Test.** `record::tests::w24_*` covers the record. Only the script that found it hits the 20 ms.
