# Z22: a watcher never hears of a colleague's files in a folder that was removed and made again (rank 2)

**Found by** an independent tester, on release 1. **It is open, and no fix has been tried.**

Offline, Ann runs `rm -rf inbox; mkdir inbox`, and watches the new folder. Meanwhile Bob saves `inbox/clip`. When she is back, the old folder survives for his file, and hers merges into it.
`clip` is then in her folder, but no watcher hears of it, on the folder or above it. Later saves are heard. A colleague's edit of a file that she had deleted is missed in the same way.

- **Promise:** a watcher hears of a colleague's new file. It is not O143's rest (nobody renames), and the fixed case of two new folders passes.
- **Trigger:** an ordinary fault (a desk offline).
- **Cause (not traced):** probably `clip` reaches the view while her queued deletion hides the old folder, so it is no shown change, and the merge then echoes none of the names that it reveals (`drive/src/hub/outcomes.rs`, near `leave_folder(from)`).
- **Fix:** when a folder merges, echo every name that it gains, whether or not the view already had it.
- **Shown:** 2 of 2 runs, and three variants by hand. In `--control` both make a new folder, and it is heard.
