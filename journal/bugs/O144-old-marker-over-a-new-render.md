# O144: the old `DONE` stood over a half-replaced render

**Found by** an independent test of earlier leads.

**Showed.** After `rm DONE; cp new/* .; touch DONE`, colleagues saw `DONE` beside a mix of old and new frames.

**Cause.** The removal was joined to the refill, which then waited for the frames.

**Fix.** A save below a marker that has been removed or renamed ends that step's wait, and is sent only once the hub has decided it, unless it is held.

**Test.** `o144_a_markers_removal_shows_before_the_saves_that_follow_it`.

**Cost.** One round trip to the hub before such saves.
