# H90: a marker showed after its frames were lost

**How it showed.** A render's frames commit, and the hub and the bucket go back to before them. Its `DONE` was still queued, or is written later.
That showed under its own name, and the frames under `name (recovered, …)`.

**Cause.** [Salvage](../salvage.md) gives a lost save a new name, and sent queued work as it was.

**Fix.** The workstation records each name that a lost save or rename of its own had filled. A marker that vouches for one is held, and `status` names it. That ends when anyone
fills the name again, when the recovered copy is moved or deleted, or after 30 days. No marker leaves between hearing of the loss and learning what was lost.

**Rejected.** Renaming the queued markers too would miss a render that is still running. Recovering a save under its own name where that is free would undo a restore with `--backup`.
The rule for saves that are set aside would have held every lock and every marker in the project.

**Tests.** `salvage::markers::h90_*`, among the drive's.

**Cost.** After a loss, a new empty file beside a recovered one is held too, since it is a marker.
