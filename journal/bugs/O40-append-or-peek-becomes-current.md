# O40: an append or a peek could still pass for a load

**Seen.** About one `calls` seed in 1,500 replaced a colleague's version that had not been loaded, mostly with no notice.

| Seed | What happened |
|---|---|
| 100027806 | The colleague's file was still moving to the name when it was appended to and rewritten |
| 100016519 | The append became a side and was rejected, so the version that it had extended was current again |
| 100040236 | The name showed another program's outdated save, and the base was a peeked version |
| 100084994 | The peeked version came back as a side, and was chosen |
| 100120366 | The appender inherited its user's short read, so its own peek counted as a load |
| 100060176 | One program's move to an emptied name was a fresh start for every program |
| 100607158 | The program had moved the file to a name that it found empty, and that miss passed for a load |

**Cause.** The guard let a save through whenever it expected a conflict anyway: if its base was not what the name showed, or led
back to the version that was known. Queued moves and resolves made such bases current.

**Fix.** An owner that is behind keeps its base only if it really had that version, or carries on its own side. Otherwise the base
matches no version. A version that was only appended to was never had.

**Test.** `unloaded::o40_*`, one for each row.

**Cost.** Such a save no longer commits if the hub happens to go back to its base.
