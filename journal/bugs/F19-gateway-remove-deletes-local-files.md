# F19: `gateway remove` deleted the only copy of a file with a local name

**Found by** an independent test of the gateway.

**Showed.** A swap file went with its person's data folder, and nothing was said.

**Cause.** What decided that the folder held nothing left such files out. So did `export-queue`.

**Fix.** Local names that are no caches keep the folder, and are exported. `status --json` counts them as `local_files`.

**Test.** `gateway::f19_*`.
