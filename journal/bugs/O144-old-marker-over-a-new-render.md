# O144: the old `DONE` stood over a half-replaced render

**Found by** an independent test of earlier leads.

**Showed.** After `rm DONE; cp new/* .; touch DONE`, colleagues saw `DONE` beside a mix of old and new frames.

**Cause.** The removal was joined to the refill, which then waited for the frames.

**Fix.** A save below a marker that has been removed or renamed ends that step's wait, and is sent only once the hub has decided it, unless it is held. If the marker is only an empty file with an unlisted name, that takes a picture, movie or sound beside it or one folder down. An empty marker's removal is joined only to a refill by the same program.

**Test.** The two `o144_*` tests of the drive's rules.

**Cost.** One round trip to the hub before such saves.

**Other files.** Over files of other kinds, an empty marker with an unlisted name could still outlast its removal, for the whole upload if one process removed and remade it.
Now any later save beside it, or one folder down, ends the removal's wait and follows it. That holds for any empty file, and not only a placeholder: a marker that was emptied, or made again on a base, is an edit.

This had been tried and undone, as the simulator then saw empty files go missing in the middle of a save. But the two demands contradict each other. If a name is removed, a neighbour is saved and the name is refilled, a local disk shows the gap too,
and the only way to hide it is to show the marker over the neighbour. So the checker now allows the gap of an empty file, and no other, if its machine saved beside it in between.

The first attempt counted temporary files too, and the simulator showed `f@` ending the wait of the very save that it belonged to.

`o144_and_before_any_other_file` and `o144_so_it_does_in_every_round_*` failed before.
