# F5: markers and attributes did not wait for the hub

**Found by** an independent test of the connectors.

**Showed.** `touch DONE`, `setxattr` and a folder's `chmod` returned uncommitted under `--wait-for-hub`.

**Cause.** An empty new file was saved at its release, after `close` had returned. `setxattr` never waited. A folder's change was looked for by name, and is queued by id.

**Fix.** On such a mount the last `close` saves an empty file. Every change of attributes waits, and a folder's is found by id.

**Test.** `f5_markers_placeholders_and_attributes_wait`.

**Cost.** A marker follows earlier changes, so its `close` waits up to two seconds after an `unlink` in its folder. Hurrying that would split another program's save.
