# D70, D71: one timeline aborted every mount of an office, or took gigabytes on each

**Seen.** An independent test of reading saved 120,000 chained sequences over a warmed timeline, and every desk's mount overflowed its stack.
A timeline of 1,776 bytes, with a long name for each of a million frames, took 5.4 GiB.

**Cause.** Depth was checked only for a sequence that had not been read yet, and dropping the chain recursed. Names had no limit, and were all made at once.

**Fix.** `Content::group` is the only way to make a group, and refuses one that is too deep. `timeline/src/limits.rs` bounds names, paths, media, speed graphs, JSON objects,
and XML attributes and namespaces. Frames' names are made a page at a time.

**Tests.** `d70_*` and `d71_*` in `timeline`. They were not run without the fix.

**Cost.** XML is tokenised twice. A timeline with over 100,000 pieces of media or two million JSON objects is refused.

**Later.** A file's length was searched for at each reference to it, and a clip was read again for each of its files, which took quadratic time. Each is now read once, and XML's depth is bounded.
XML in its declared encoding, or in UTF-16 with no byte order mark, is now read. These tests were not run without the fix either.

**Left.** By reckoning, a timeline near the limit of 256 MiB can still take about a gigabyte. The fuzzer runs under no cap on memory.
