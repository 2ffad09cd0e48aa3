# T79: `sync` failed for a reservation that had ended

**Found by** the studio's test of L3, once, under load.

**Showed.** After a release, `sync` said that a save was held by that reservation.

**Cause,** by reading. The hub's answer to the save arrived after the news of the release.

**Open.** Dropping a hold that is older than its reservation's end cleared it, but in a test the save was then not sent at once. That is not traced, so the change was left out. It has no test.
