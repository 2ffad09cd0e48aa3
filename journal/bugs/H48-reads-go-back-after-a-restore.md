# H48: after a restore under load, reads went back a version (open)

**Seen.** Once, in the outside check at `2076771` (seed 8402, with `hub restore`). Workstations had read a save of one file that was built on
an earlier one. After the restore the earlier save came back as a side and was chosen, and seven reads then got it, over nine seconds. The
later save was in history, also at the backup's name, `f~`. In the same run a workstation read a colleague's lost save of another file, which
became a side four seconds later. No save was missing from history.

**Cause.** Not traced. All three saves were made in the part of history that the restore lost. The earlier one was saved as vim does.

**Tried.** Nothing yet, and no test shows it. The restore with seed 8302, at `90b403e`, did not show it.
