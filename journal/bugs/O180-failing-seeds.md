# O180: about one fresh seed in 5,000 fails

**Found by** the simulator.

**Showed.** Of 143,000 seeds from 700,000,000, on three builds, 28 failed, at the same rate before and after the changes among them. Most break never-silent where two Unix users share a workstation, as `calls` 700011733 and `crowded` 700005305 do at bde55f6c. Others are unloaded takes at scratch names, and needless conflicts. One, `editing` 700016409, showed other bytes than the workstation's own queued save.

**Cause.** Not traced, so some may be faults of the checkers.

**Fix.** None tried.

**Test.** None. A change to the rules alters what these seeds do.
