# W93: a file larger than the disk failed unless it was one stream

**Found by** an independent test of the write path.

**Showed.** Online, appends by many opens, sixteen files side by side and writes that alternate between two places all got ENOSPC. A replacement through two descriptors crawled.

**Cause.** Only a spool that its own draft had left behind could be freed, and none of those left one. Bytes that were kept aside for a second writer had no save under which to hold their blocks.

**Fix.** A draft that has been written to frees the spools that it inherited too. On a filling disk the streams divide two steps of the window between them. A write that fills a gap counts towards its spool's limit. Bytes that are kept aside are held under their draft's next save, and its `close` checks them too.

**Test.** `full_machine::window::w93_*`, which failed before.

**Cost.** On a short disk, what a second descriptor writes is sent twice.
