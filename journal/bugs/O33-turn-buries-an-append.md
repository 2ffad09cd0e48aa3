# O33: a turn under a lock buried an unread version in silence

**Seen.** `calls` seed 2389. Ann appended to Bob's file without reading it, and then rewrote it under a lock. Bob was not told.
If her turn was killed or renamed away instead, any later save or deletion of hers went through unnoticed.

**Cause.** A turn relies on the hub telling the author of the version that it replaces, and after an append that is its own
workstation. The turn also ended its user's being behind when it began, and not when it was saved.

**Fix.** A turn's save carries `buries_since`, the last version that its writer knew. The hub tells the author of the latest
colleague's version since then. The writer and its user catch up only when that save is queued.

**Test.** `turns::o33_*`. The simulator's guard now requires the notice, where it used to excuse every turn.

**Cost.** One optional field in a save. A conflict would have been simpler, but L10 forbids it.

**Later.** The notice went astray if the appended file was first renamed over another. That is O52.
