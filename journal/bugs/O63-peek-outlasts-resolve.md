# O63: a peek stayed a base after a resolve had chosen the version that was known

**Seen.** `calls` 300243549. A user had peeked at a colleague's version, and their own side was then chosen. Their next save was based on what they
had peeked at. So it conflicted needlessly, or replaced that version unloaded if a second resolve had brought it back.

**Found by.** The simulator.

**Cause.** A peek moves the base and leaves the guard to refuse a rewrite. The guard's record ended with the resolve, and the base stayed.

**Fix.** The base goes back with it.

**Test.** `unloaded::o63_*`.
