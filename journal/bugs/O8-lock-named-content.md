# O8: content at a name such as `Cargo.lock` had no check

**Seen.** A save that unlinked `Cargo.lock`, or renamed it away, and created it again replaced a colleague's version.

**Cause.** Every creation at a lock's name was taken for claiming a lock.

**Fix.** A creation there is guarded for whoever has read the file and is behind. Those that have only made and removed locks
are exempt.

**Test.** `guard::o8_*`.

**Cost.** If the unlink has already been sent, only the reading process and its children are held to it, as a person who
breaks a stale lock must be able to take it. The colleague is then told of the deletion.
