# Z2: a killed mount hangs its programs for good

A tester found it, by killing a busy mount's launcher and worker together. Its programs hung past SIGKILL, and no new mount would start there.

**Cause.** A thread that was telling the kernel of a change waited inside it, behind a request that nobody would answer, and kept the device open. Only the launcher ended that.

**Fix.** The data folder's `mounted` file names its last mount. A start that finds that mount hanging, and the data folder unlocked, aborts its connection. `rushes lab kill` aborts it too.

**Test.** Only the tester's script, as it needs a race.

**Left.** The programs hang until that start. An ordinary user needs `/sys/fs/fuse/connections` for it.
