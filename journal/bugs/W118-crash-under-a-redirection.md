# W118: a crash under a redirection (open)

**How it shows.** The mount crashes between a command's `close` and its shell's. `{ command; } > f` exits 0, as a shell ignores the EIO from its own `close`. The file is still old, the new bytes are in history as unfinished, and the user is told.

**Cause.** The shell still has the file, so the command's `close` is no save.

| Option | Why not |
|---|---|
| Save at each command's `close` | `{ head; body; } > f` would make its head the version |
| After the crash, save if the shell closes without another write | The bytes were never synced or recorded, so the next process cannot tell that it has them all |
| Sync and record the draft at each command's `close` | It would allow the last row. But a loop of commands pays a sync for each, and the successor needs the writer's whole state, which only an orderly restart hands over |

None was built. Test: `takeover::known_bug_w118_*`.

## A handle that had not written

**Showed.** After a crash it gave EIO to `read` and `close`, so a program that opens a file to read and write only in order to lock it failed.

**Fix.** While its draft equals a version, such a handle is recorded as a reader of that. The entry is withdrawn before the draft's first change, and before Linux is given a page that a mapping could store to.
After a crash its first change gives EIO, and so does everything after that, `close` too (`mount/src/volume/unchanged.rs`).

**A fault of the fix.** A mapping that had touched no page before the crash could then load one, and its stores were dropped with no error. A request for a page now loses the handle too, so that program gets SIGBUS as before.

**Test.** `takeover::a_handle_that_could_write_*`.

**Left.** A handle that is write-only, is SQLite's, has made its file or has been mapped still gives EIO.
