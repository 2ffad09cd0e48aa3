# O111: an outdated deletion committed, because its program's version had come back (fixed)

**How it showed.** `crowded` 400414557 and 400617414. A program that had loaded one version deleted the file while its name showed another. Before the deletion was sent,
a resolve or a restore of the hub made the first version current again. It went to the trash, although a person had just chosen to keep it.

**Found by.** The simulator.

**Cause.** Such a deletion is sent on the version that its program had, so that the hub finds it outdated. That fails if the version is current again.

**Fix.** The hub can tell such a deletion from the rest, and now makes it a side whatever is current.

**Test.** `come_back::o111_*`.
