# D41: a full disk that cannot write in place fails `close` (open)

**Seen.** On a full btrfs of which a snapshot had just been taken, `close` got ENOSPC. The save stays in memory until there is space.
ZFS never writes in place, so it should do the same. It was not tried.

**Cause.** The snapshot shares every block that the journal owns, so each write needs a new one.

**Why it is left.** No file can own room there. Deleting a spare file frees nothing while a snapshot has it, and on ZFS it frees room for
whatever filled the disk. A ZFS dataset with a `reservation` keeps other programs out, but only an administrator can make one.

Nor can `close` do without the disk. It promises that the save outlasts a crash, and a save is told from its repeats by a record in the journal,
so even one that went straight to the store needs a write first. Refusing earlier does not help: a snapshot can come between the last `write` and `close`.
ENOSPC is then the true answer. Reads could go on only by forgetting what was read, which is what guards colleagues' saves.

**Test.** `full_machine::known_bug_D41_*`.
