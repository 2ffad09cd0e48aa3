# O100: a first peek at a small file passes for a load (fixed)

**Seen.** Ann had never had Bob's 12 KB file. A program read one byte of it and replaced it, and Bob was not told. At 120 KB he is.
So it is for an outdated program that maps a 200 KB version and touches one byte: its stale save commits untold.

**Found by.** Independent testers of O80's fix, and of real programs.

**Cause.** A first read goes through the page cache, and so does any mapping. The kernel's read-ahead then covers half of the file.

**Fix.** Until its user has loaded it, a colleague's version of up to 1 MiB is read past the page cache, so the mount counts what `read` asks for. In all else the open is
as it was: it sets a base, a peek has no size, and a mapping or a `sendfile` counts by the pages that it fetches. So this can only add a notice, or make one of a deletion's conflict, as for a large file.

**Tests.** `loading::o100_*`, through mounts, which was seen to fail, and `known_bug_o100_*` for the mapping.

**Cost.** Each `read` of such a file is a request until half has been read through one open, and on to that open's end. The next open then fills the cache. Not measured.

**Left.** A fault makes the kernel fetch the pages around it too, and those are then touched with no request. So a program that touches one byte of a small
mapping and one that reads all of it make the same requests. Counting neither as a load would make every save by a program that loads through a mapping a conflict. The same holds for
a first `sendfile`, for every read before Linux 6.6, and for a larger file when its program has a habit of small reads.

A third course was not tried: letting such a save commit in doubt, so that the author is told once for the folder. That would end the silence, but give a needless notice after every
save by a program that has loaded a colleague's file through a mapping.

**Since.** With [Silence needs proof](../silence-needs-proof.md), a small mapping, or what the kernel has read ahead, proves nothing, so the author is told. `known_bug_o100_*` now shows that there is a notice, and no conflict.
