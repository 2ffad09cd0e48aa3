# F15: a watcher got `CLOSE_WRITE` for half a file

**Found by** an independent test of clients and connectors.

**Showed.** A colleague's `fsync` in mid-file reached a watcher as a write and a close.

**Cause.** Outside a live folder, a version did not say that its writer goes on.

**Fix.** A save that is made while its writer still has the file is *open*, and is echoed as `MODIFY` alone. The writer's last save ends that.
If it makes none, its release sends the operation that ends a recording, and so does the next start after a crash.

The danger is a close that never comes, or an ending that does harm. So:

| Case | What happens |
|---|---|
| The open save has not left the queue | Its flag is cleared, and nothing more is sent |
| A colleague has reserved the file | The ending is not held, as it changes no content |
| Anyone has renamed it | The hub looks by version, by name, and where the name's file went. It asks only that the open version be the sender's |
| A colleague has saved or deleted it | Nothing, and nobody is told |
| The writer's last save is a side | That ends it. A colleague's side does not |
| A rename and the ending arrive together | The watcher gets the move, and then the close |
| The writer's own machine | It never shows the flag, or its watchers would hear the close twice |
| Audit log, lost history, ctime | The ending is in none of them |

**Rejected.** Ending at the opener's `close` is a moment sooner, but a child may still be writing. Treating every `fsync` as a recording's checkpoint would drop versions from history, and refuse colleagues' writes.

**Test.** `telling::open_versions` in the drive's rules, and `watching::open_files` with inotifywait and watchdog.

**Cost.** One more small operation for a file that is synced, sent, and then closed with no further write.

**Left.** If the writer's machine never comes back, no close is heard, and the file may well be half of one. An earlier release's saves are never open.
