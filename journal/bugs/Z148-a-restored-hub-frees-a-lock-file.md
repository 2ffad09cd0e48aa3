# Z148: After the hub went back to a backup, a held lock file was given to a colleague

**Found by** a tester of release 2's fixes. Release 1 has it too.

**Cause.** An empty lock file was not remembered, and one with bytes came back under a new name, which locks nothing. [W56](W56-lost-lease-not-asked-for-again.md) covered only leases.

**Fix.** At a loss, a workstation notes the small lock files that it made and that its view still shows. It claims again those that the hub
lacks, and tells its user. For the 20 seconds in which such a hub grants no new lease, any other lock file's call waits.

**Test.** `salvage::locks::z148_*`, and `witness::w56_z148_*` for the hub.

**Tried, on paper.** Remembering every lock file as it commits would let git's locks push renames and deletions out of that memory.

**Cost.** That wait, which also follows a spell in which the hub had no room for leases.

**What that missed.** A second tester found that a lock folder still got a second holder (Z180). And each lock was made again empty, which turned a
symlink into a file and emptied a small `uv.lock` (Z181). Each now comes back as it was (`z180_z181_*`).

**Left.** The hub does not know which folders are locks, so a colleague who makes one before its holder is back gets it too. A lock file whose bytes nobody has
does not come back. The removal of a lock file that is back is only named as undone.
A desk that stays away for those 20 seconds can lose its lock, and its notice does not say whether it has.
