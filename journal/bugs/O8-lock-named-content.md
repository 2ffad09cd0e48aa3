# O8: content at a name such as `Cargo.lock` had no check

**Seen.** A save that unlinked `Cargo.lock`, or renamed it away, and created it again replaced a colleague's version.

**Cause.** Every creation at a lock's name was taken for claiming a lock.

**Fix.** A creation there is guarded for whoever has read the file and is behind. Those that have only made and removed locks
are exempt.

**Test.** `guard::o8_*`.

**Later.** Once the unlink had been sent, only the reading process was held to that, so `tar x` and `mv` put an old copy back with no conflict.
Its user is now held too, unless the version that they missed is empty.

**Tried.** Holding those who had only written there as well. A program could then not take a lock that a colleague had left with their name in it:
the lock file itself conflicted. So that case gives a notice.
