# Z25: a killed program's half of a new file replaces a whole one when a script renames it (rank 2)

**Found by** an independent tester, on release 1. **It is open, and no fix has been tried.**

A script runs `tool cut.otio.tmp; mv cut.otio.tmp cut.otio`, and the tool is killed halfway. `mv` exits 0, and colleagues read the half as `cut.otio`.
The author's only notice says that `cut.otio` "was left unfinished; what was written is version 2 in `rushes history`", as if the file had stayed at its last save. The whole version stays in history.

- **Promise:** semantics.md Saving: "Half of a new file never replaces other content". **A local disk does the same**, and the sentence may mean only a name that was just emptied. The same rename is refused with EIO after a crash of the mount.
- **Trigger:** a killed program, in a script that does not check its status. Also by hand with `mv -b`, `rm` and then `mv`, and a rename from another desk.
- **Cause:** `require_finished` (`mount/src/volume/inheriting.rs:300`) knows only files that a crash of the mount left unfinished. `note_cut_short` (`drive/src/calls/cut_short.rs`) tells, and marks nothing.
- **Fix:** mark a killed writer's new file in the same way, until it is rewritten.
- **Shown:** 2 of 2 runs. `--control` lets the tool finish.
