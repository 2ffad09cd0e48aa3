# O100: a first peek at a small file passes for a load (open)

**Seen.** Ann had never had Bob's 12 KB file. A program read one byte of it and replaced it, and Bob was not told. At 120 KB he is.
So it is for an outdated program that maps a 200 KB version and touches one byte: its stale save commits untold.

**Found by.** Independent testers of O80's fix, and of real programs.

**Cause.** A first read goes through the page cache, and so does any mapping. The kernel's read-ahead then covers half of the file.

**Test.** `telling::known_bug_o100_*` shows the inexact watch of a first read. The mapping has no test.

**Left.** Measuring first reads as O80's are would mend the first. It would also make every first `sendfile` a peek and every bare open no base, for all small files, which
trades this missing notice for others. That was not tried. Pages that were read ahead into a mapping are touched with no request, so the mount
cannot tell one byte from all of them.
