# U4, U5: a load that was thrown away let a stale save win in silence

**Found by** a check of the promises.

**Showed.** A preview over SMB, or vim's copy to a `backupdir`, read a colleague's version. A stale save then replaced it, untold.

**Cause.** The calls are those of a true reload.

**Fix.** Content can disprove a load. The hub tells the owners when a save puts back any of the file's last 256 contents. Before sending a whole replacement of up to 4 MiB, a workstation compares its lines with the colleague's version and with the one that it had before. If it is built on the earlier and has none of their changes, it goes without its proof.

**Test.** `discarded::u4_*`, `discarded::u5_*`, and `undoing::tests`.

**Cost.** The first such save on a colleague's version asks for the file's history, and may read three versions. Its batch waits up to 5 seconds for that. A deliberate revert is told too. The hub's part is in the seventh edition of the rules.

**Left.** A stale save with edits of its own is still untold if the file is larger, is compressed as a whole, has over 4,096 versions, is patched in place, or cannot be fetched in time; or if its name stayed empty for over two seconds.
