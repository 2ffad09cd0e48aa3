# O144: the old `DONE` stood over a half-replaced render

**Found by** an independent test of earlier leads.

**Showed.** After `rm DONE; cp new/* .; touch DONE`, colleagues saw `DONE` beside a mix of old and new frames.

**Cause.** The removal was joined to the refill, which then waited for the frames.

**Fix.** A save below a marker that has been removed or renamed ends that step's wait, and is sent only once the hub has decided it, unless it is held. If the marker is only an empty file with an unlisted name, that takes a picture, movie or sound beside it or one folder down. An empty marker's removal is joined only to a refill by the same program.

**Test.** The two `o144_*` tests of the drive's rules.

**Cost.** One round trip to the hub before such saves.

**Left.** Over files of other kinds, an empty marker with an unlisted name can outlast its removal by two seconds, or for the whole upload if one process removes and remakes it within those: `known_bug_o144_*`. Ending its wait at any save made empty files go missing in the middle of a save, as the simulator showed.
