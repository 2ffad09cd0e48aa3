# O144: the old `DONE` stood over a half-replaced render

**Found by** an independent test of earlier leads.

**Showed.** After `rm DONE; cp new/* .; touch DONE`, colleagues saw `DONE` beside a mix of old and new frames.

**Cause.** The removal was joined to the refill, which then waited for the frames.

**Fix.** A save below a marker that has been removed or renamed ends that step's wait, and is sent only once the hub has decided it, unless it is held. An empty marker's removal is joined only to a refill by the same program.

**Test.** `o144_a_markers_removal_shows_before_the_saves_that_follow_it`.

**Cost.** One round trip to the hub before such saves.

**Left.** An empty marker with an unlisted name can outlast its removal by two seconds, or for the whole upload if one process removes and remakes it within those. Ending its wait too made empty files go missing in the middle of a save, as the simulator showed.
