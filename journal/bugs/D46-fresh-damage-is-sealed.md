# D46: damage to a save that had only just been written was committed

**Found by.** The author of the fixes to `resolve`.

**Seen.** Two bytes of a queued save's spool were altered while the mount ran. Within 30 s of its writing it was sent, and colleagues read them.

**Cause.** Bytes written or checked in the last 30 s were taken to be in memory still, also by sealing.

**Fix.** Sealing trusts a cell only for a time that grows with its length: 16 ms at the start of a file, and 8 s past 2 GiB. A cell that has failed is not trusted again.

**Not chosen.** With no trust at all, a cell of 128 MiB would be read again for each of its blocks, and for each `fsync` of a log.

**Test.** `a_save_that_is_altered_just_after_*` in `staging`, which was seen to fail.

**Cost.** Most saves are now read from the page cache twice, and checksummed twice. This was not timed.

**Since.** [Nothing is trusted](U31-fresh-damage-is-read.md).
