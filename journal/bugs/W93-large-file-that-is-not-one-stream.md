# W93: a file larger than the disk failed unless it was one stream (open for two handles)

**Found by** an independent test of the write path.

**Showed.** Online, appends by many opens, sixteen files side by side and writes that alternate between two places all got ENOSPC. A replacement through two descriptors crawled.

**Cause.** Only a spool that its own draft had left behind could be freed, and none of those left one.

**Fix.** A draft that has been written to frees the spools that it inherited too. On a filling disk the streams divide two steps of the window between them. A write that fills a gap counts towards its spool's limit.

**Test.** `full_machine::window::w93_*`, which failed before.

**Left.** With a second descriptor, the draft that is kept for the other writer refers to its own spools, and has no save under which to hold blocks. Its disk is not freed.
