# W88: a mapping undid a write to other bytes of its page

**Found by** an independent test of the write path.

**How it showed.** About 230 of 4,088 synced records were lost while another program stored to their pages.

**Cause.** Linux drops a page before a direct write, but does not lock it. A fault meanwhile got the old bytes, which were later written back.

**Fix.** A write to a page that the kernel has been given is remembered, with the bytes that it replaced, until that page is asked for again. Where a write-back still has those old bytes, the write stands.

**Test.** `writers::large_calls::w88_*`, which failed before.

**Cost.** Such a write first reads what it replaces.

**Later.** A mapping undid `copy_file_range` and punched holes too. Into a draft that has been mapped, Linux is now told to copy the bytes, by ordinary writes.
The ends of a hole are remembered as a write is, and the file's pages are dropped before and after (`w88_nor_*`, which failed before). Both are slower for a mapped file.
