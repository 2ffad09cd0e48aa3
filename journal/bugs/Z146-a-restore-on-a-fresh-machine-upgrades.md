# Z146: a restore on a machine with only the newest release upgraded the studio, and did not say so

**Found by** a tester of release 2.

**Cause.** [The refusal](Y40-a-restore-upgraded-the-studio.md) needs the earlier release to be installed.

**What was done.** The restore now says so before it reads anything, and names the package to install instead. It has no test.

**Left.** It still goes on. A refusal would need a new option to override it, and every release must open what earlier ones stored with no further step.
