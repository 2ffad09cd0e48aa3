# O66: a renderer's claim let an outdated program replace a painted frame with only a notice

**Seen.** `crowded` 310121104. An outdated program unlinked a colleague's frame. A renderer there created it empty, and the program opened that before
the renderer had closed it. The claim replaced the frame, and the program's save committed on the claim.

**Found by.** The simulator.

**Cause.** A claim is based on whatever was just removed, and a draft has one base for all its writers.

**Fix.** That holds only while the renderer has the draft to itself.

**Test.** `unloaded::o66_*`.
