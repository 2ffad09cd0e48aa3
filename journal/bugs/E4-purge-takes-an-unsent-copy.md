# E4: a purge destroyed an unsent copy in another project

**Found by** an independent test of retention and purging.

**Showed.** A laptop copied a clip offline, with only its start cached. Its source was purged, and the copy never committed.

**Cause.** `cp` copies references, which rested on the span. A purge overrides every span.

**Fix.** Every copy by reference passes `holds/gate.rs`. One into another project first borrows its source project from the hub, and no purge of that begins until the copy has been sent. Without the hub's word, the bytes are copied.

**Test.** `e4_*`.

**Cost.** The first of a run of copies between projects waits for a commit. Offline, such a copy fails unless its bytes are in the office.

**Later.** A copy within a project was still lost if a colleague moved its source into a project that was then purged. The hub now records when a file left the rest of its project. A purge erases its versions, and spares their blocks while a span from before that is open, or its workstation names them (`ledger/src/sparing.rs`). Tests: `purging::moved`.

**Cost.** Those blocks stay until an absent workstation is back or let go, and the report says so. `purge --now` runs a second round if the first spared any. Workstations renew every four hours, so that old moves do not count.

**Renames.** A rename that takes unsent references to another project borrows them, as a copy does. Offline it gives EIO unless their bytes are cached. So does an edit or a copy of a file whose own move to another project is unsent.

**Rescued folders.** An independent test lost a copy whose folder a colleague had moved out of the purged project. Such a move, or that of a single file, now counts for all that stays behind, so that purge frees nothing until absent colleagues are back or let go.

**Left.** A copy over a single file that was moved out keeps its bytes, but is held in the purged project and does not follow the move.
What is renamed offline on the strength of the cache is lost if the cache loses it and the project is purged. A rename that a slow hub has not answered in 3 s goes ahead, and is lent afterwards.
A save that was queued under a lasting name in the purged project is held there, with its bytes, though it was renamed afterwards.
