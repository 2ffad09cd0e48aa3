# U31: bytes that were damaged just after their writing were read or committed

**Found by** a review of [D46](D46-fresh-damage-is-sealed.md)'s fix.

**Showed.** A queued save was altered on its disk within 30 s of being written or checked, and a program read the wrong bytes. Within up to 8 s, they were sealed.

**Cause.** A checksum covers up to 128 MiB, too much to read for each call, so a run was trusted for a while. The check was also a read of its own, apart from the one that was used.

**Fix.** Nothing is trusted. Each 32 KiB is summed in memory as it arrives, and every read checks the very bytes that it returns. After a restart those sums are taken while the recorded run is checked.

**Test.** `u31_*` in `staging`, which failed before.

**Cost.** A write is summed twice, and a small read of a queued save takes 32 KiB from the page cache. A queued TiB takes 128 MiB of memory. Sealing reads once less. None of this was timed.
