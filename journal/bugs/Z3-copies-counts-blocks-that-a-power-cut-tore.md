# Z3 (rank 2): after a power cut, `rushes copies` counts copies that the cut tore

**Found by** an independent tester, on release 1.

A desk with a full cache reads footage, and loses power after Linux has written its slab back and before the slab's index. After the start, `rushes copies` gives `min_copies` 1
for files whose only copy now holds other bytes. Without the store they give EIO. The script forces that order with `sync -d` on the slab. Under the promises' checker,
torn copies came unforced: one desk discarded eight of them in five seconds after a cut.

**Promise:** `copies` reports what is really held. **Trigger:** an ordinary power cut. **Repeated:** 2 of 2 (2 of 18 files each time). **Control:** a kill with no power cut, 0 of 17.

**Cause.** `Cache::confirm` (`cache/src/lib.rs`) checks only that the row is there and the slab long enough, though the index may be older than the slab. `confirm_copies` (`swarm/src/upkeep/messages.rs:181`) answers with it.
By reading, the same word makes `hold` answer `Held` without fetching (`holding.rs`), so repair and `scopes/watching.rs:60` trust torn copies until the scrub or a read meets them, which can take a day.

**Fix.** A cache records its boot and its mount while it is in use. If the next start finds others, `confirm` reads each ordinary copy once, unless that has been used since (`cache/src/power_cuts.rs`).

**Rejected.** Reading after every start would read a whole office's caches each morning. Reading only the newest copies misses the old rows whose pages were given away, which is this case.

**Test.** `z3_*` beside it.

**Cost.** After a power cut, the first count of copies and the first check of a pin read them.

**Left.** A second start forgets the doubt, and a cut just after a clean stop raises none. The daily check still finds those.
