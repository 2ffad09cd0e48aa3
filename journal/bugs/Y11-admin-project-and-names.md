# Y11: `admin project` told outsiders which projects exist, and took the drive's own names

**Found by** an independent test of release 1.

**Cause.** A hidden project and a missing one had different refusals. Only workstations knew that `.rushes-snapshots` and its like belong to the drive.

**Fix.** An outsider gets one refusal for every name. The hub refuses those three names for a project, however it is made or renamed.

**Test.** `leaks::y11_*` in the ledger's tests.

**Left.** A project that release 1 made under such a name stays.
