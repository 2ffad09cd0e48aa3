# T7: `export-queue` gave a half-written file the real name

**Seen.** A killed writer's remains were exported as the file, and the good save as an earlier one. Renames and deletions were
ignored.

**Cause.** The last save at a path got its name.

**Fix.** A save gets a name only if the drive shows it there. The others are labelled unfinished, earlier or damaged. Refused
and damaged saves are exported too, a `set-aside` folder fails the command, and the folder is synced before it returns.

**Test.** `queue_faults::an_export_names_saves_*`.

**Cost.** None.
