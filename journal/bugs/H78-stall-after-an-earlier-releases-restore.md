# H78: a save stalls if it was built on a restore from before the upgrade (open)

**Found by.** An independent tester of the fix for H64. The build before that fix does it too.

**Seen.** In a seeded load, three people worked under 87b3e4c, upgraded and worked on. A backup from before the upgrade was restored, and a save then waited with every workstation present.

**Cause.** Not traced. Its base was probably a version that `rushes restore` had made under 87b3e4c.

**Left.** It has no test, and no fix has been tried.
