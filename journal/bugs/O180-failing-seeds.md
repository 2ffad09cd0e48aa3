# O180: about one fresh seed in 5,000 fails

**Found by** the simulator.

**Showed.** Of 166,400 seeds from 700,000,000, on three builds, 34 failed. All but `crowded` 700033147, a needless conflict, also fail at bde55f6c. Most break never-silent where two Unix users share a workstation, as `calls` 700000205 and 700003582 do at bde55f6c. Others are unloaded takes at scratch names, and needless conflicts. One, `editing` 700016409, showed other bytes than the workstation's own queued save.

**Cause.** In 13 the checker seems to blame the wrong user for a resolve; four of those were traced. In the two `calls` seeds above, one user renames a file that another has open. The rest are not traced.

**Fix.** None tried.

**Test.** None. A change to the rules alters what these seeds do.
