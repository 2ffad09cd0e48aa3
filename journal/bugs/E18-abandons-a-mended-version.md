# E18: `--abandon-unreadable` destroyed a version that had been mended

**Found by** an independent test of retention and purging.

**Showed.** A version that was readable again, and in a snapshot, was expired and deleted. The command said "Versions expired: 0".

**Cause.** The command sent the last round's list, up to a day old.

**Fix.** It runs a round first, gives up only what both lists name, and prints and counts those.

**Test.** `e18_a_version_that_has_come_back_since_the_last_round_is_not_abandoned`.

**Cost.** The command takes one more round.

**Later.** A version that really was lost dropped out of its snapshot once abandoned, so restoring the snapshot sent the current file to the trash and succeeded. The hub now lists it as abandoned. The restore leaves that name alone, restores the rest, names it and fails: `e18_restoring_*`.
