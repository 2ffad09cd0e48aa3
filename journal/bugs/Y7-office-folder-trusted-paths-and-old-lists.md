# Y7: `/.rushes-office` went by paths, and by outdated rights

**Found by** an independent test of release 1.

**How it showed.** An outsider read a closed project's folder at a desk where its rename or its move was queued. A former member read new saves at a desk that had been off, or had alone lost the hub.

**Cause.** Only a path's first name was checked. A colleague was believed only about projects that it was still on, and lists were compared only when desks met.

**Fix.** A folder with a queued move also needs the right to the project in which the hub has it, and is hidden if that is unknown. A colleague is believed about its own loss.
A desk without the hub compares lists with each reader before it answers, at most once a second, and meanwhile with eight other colleagues a second.

**Tried.** Greeting every colleague at each change of rights would cost 90,000 calls in an office of 300.

**Test.** `desks::y7_*` and `leaks::random` in the drive's tests, and `y7_*` in `hub-api`. Only the two scripts that found it try the comparison between real desks.

**Cost.** Offline, a reader waits for one or two more calls each second. One that cannot be called back gets EIO.
