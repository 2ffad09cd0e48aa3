# O112: a marker vouched for a frame that had been set aside (fixed)

**How it showed.** A disk altered one byte of a queued frame, which was set aside as damaged. `DONE` then committed, and a colleague saw it beside the earlier take
of that frame. Only the render node was told. 87b3e4c does the same.

**Found by.** An independent tester of the core promises.

**Cause.** A save that is set aside leaves the queue, and a marker waits only for what is in it.

**Fix.** A marker is held while a damaged or refused save is kept beside it or one folder down, until a later save or deletion at that name has been decided, or
the kept file is deleted. `rushes status` and `rushes sync` name that file.

**Tried.** Holding it until the kept file is deleted. `queue_faults::a_damaged_small_save_lets_later_ones_go` failed, rightly: the work had been saved again.

**Cost.** A new empty file counts as a marker, so it is held there too, with whatever is queued behind it.

**Limits.** A lock still passes on after its holder's save was set aside (O114). A save that was set aside while it was being sent again to a restored hub holds no marker.

**Test.** `rendering::o112_*`.
