# E4: a purge destroyed an unsent copy in another project

**Found by** an independent test of retention and purging.

**Showed.** A laptop copied a clip offline, with only its start cached. Its source was purged, and the copy never committed.

**Cause.** `cp` copies references, which rested on the span. A purge overrides every span.

**Fix.** Every copy by reference passes `holds/gate.rs`. One into another project first borrows its source project from the hub, and no purge of that begins until the copy has been sent. Without the hub's word, the bytes are copied.

**Test.** `e4_*`.

**Cost.** The first of a run of copies between projects waits for a commit. Offline, such a copy fails unless its bytes are in the office.

**Left.** A copy or an edit that is made within a project, and only then renamed into another, still rests on the span while it is unsent. So does one whose source a colleague then moves into a project that is purged: `known_bug_e4_*`.
