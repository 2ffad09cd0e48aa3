# T79: `sync` failed for a reservation that had ended

**Found by** the studio's test of L3, once, under load.

**Showed.** After a release, `sync` said that a save was held by that reservation.

**Cause.** The hub's answer to the save arrived after the news of the release.

**Fix.** A hold that is older than its reservation's end is dropped, and the save is sent again.

**Test.** `t79_*` in the drive's `racing.rs`.
