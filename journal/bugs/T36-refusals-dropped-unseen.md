# T36: refusals left `status` with no trace

**Found by.** A reading of the code.

**Cause.** Refusals shared one bound of 100, and the oldest was dropped. One `cp -p` of files with access lists hid why an earlier change had failed.

**Fix.** The commonest reason makes the room, and one notice names the folder that holds all that had to go.
A queued change that the hub refused was counted among them, though no call had failed. It now has the bound of other notices.

**Test.** `notices::tests::t36_*`.
