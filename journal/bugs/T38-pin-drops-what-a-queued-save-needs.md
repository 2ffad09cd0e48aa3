# T38: a pin let go of a file that had a queued change

**Found by.** An independent tester of the commands.

**Seen.** Offline, a pinned file was changed in place, and the mount restarted. `status` said "ready, 0 B", other reads evicted it, and it gave EIO.

**Cause.** A review took a queued save to need no blocks.

**Fix.** Pins, reservations and warm orders also keep every stored file from which a queued save takes bytes. Queued files count in their totals.

**Test.** `warming::a_pin_keeps_the_blocks_*`, which was seen to fail.

**Cost.** Each queued save in a scope is read from the journal once. At first all of the file that it is built on was kept (T48).
