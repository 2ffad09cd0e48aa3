# F15: a watcher gets `CLOSE_WRITE` for half a file (open)

**Found by** an independent test of clients and connectors.

**Showed.** A colleague's `fsync` in mid-file reaches a watcher as a write and a close.

**Cause.** Outside a live folder, a version does not say that its writer goes on.

**Open.** No fix was tried in code. The version could be marked if its writer is still there when it is sent, and echoed as `MODIFY`. The `close` would then need an operation of its own, as a recording's has,
which no reservation or refusal may hold up.

**Test.** `watching::known_bug_f15_*`.
