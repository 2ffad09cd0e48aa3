# T11: `status` called a save archived that was never sent

**Seen.** With a damaged save kept on the workstation, `status` said that everything was archived, and `sync --archived` exited
0.

**Cause.** A refused or damaged save became a local file, which nothing counted.

**Fix.** `status` lists them, and any `set-aside` folder, as `not_sent`. While there is such a save it is not safe to shut down,
and `sync --archived` above it fails.

**Left.** A plain `sync` names the save on standard error, but still succeeds (`queue_faults::known_bug_t11_*`). It waits for the
queue, which the save has left, and callers rely on it to wait for the saves that come after one that was set aside.

**Test.** `queue_faults::a_save_that_was_not_sent_*`.
