# W111: an open log gets ESTALE at its lock, under a colleague's reservation

**Found by** an independent test of the core.

**Showed.** A program had a log open to append. A colleague appended to it and reserved its folder. The program's `flock` then gave ESTALE, and opening the log again gave EBUSY. Nothing saved is lost.

**Cause,** found by reading only. `Drive::move_to_newest` asks whether the file may be written. The reservation refuses that, so the handle stays at its old version.

**Fix.** None yet. The handle should move to the newest version, and its save should be held until the reservation ends.

**Test.** `known_bug_w111_*` in `studio/reservations.rs`, which passes only while the bug is there.
