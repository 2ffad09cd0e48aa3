# O112: a marker vouched for a frame that had been set aside

**How it showed.** A disk altered one byte of a queued frame, which was set aside as damaged. `DONE` then committed, and a colleague saw it beside the earlier take
of that frame. Only the render node was told. 87b3e4c does the same.

**Found by.** An independent tester of the core promises.

**Cause.** A save that is set aside leaves the queue, and a marker waits only for what is in it.

**Fix.** A marker is held while a damaged or refused save is kept beside it or one folder down, until a later save or deletion at that name has committed, or
the kept file is deleted. `rushes status` and `rushes sync` name that file.

**Tried.** Holding it until the kept file is deleted. `queue_faults::a_damaged_small_save_lets_later_ones_go` failed, rightly: the work had been saved again.

**Attacked.** A second tester found two ways past it. The frames were moved to another folder with the marker; or the frame was saved again from a shell, whose base was
the save that was set aside, so that it conflicted. The kept file now remembers where queued moves led, and where it is moved itself. Only a change that commits ends the wait.

**Cost.** A new empty file counts as a marker, so it is held there too, with whatever is queued behind it.

**Later.** A marker still passed if the frames were moved after the damage, without the kept file. [One barrier](../one-barrier.md) replaced all of this: markers now wait anywhere in the project.

**Tests.** `rendering::o112_*`.
