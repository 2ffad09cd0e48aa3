# H90: a marker shows after its frames were lost (open)

**How it shows.** A render's frames commit, and the hub and the bucket go back to before them. Its `DONE` was still queued, or is written later.
That shows under its own name, and the frames under `name (recovered, …)`.

**Cause.** [Salvage](../salvage.md) gives a lost save a new name, and sends queued work as it is.

**Not tried.** Renaming the queued markers too would miss a render that is still running, and frames from other workstations.
Recovering a save under its own name where that is free would mend both, but would undo a restore with `--backup`.

**Test.** `salvage::known_bug_h90_*`, among the drive's.
