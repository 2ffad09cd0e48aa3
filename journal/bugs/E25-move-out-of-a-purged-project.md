# E25: a folder that was moved out of a purged project emptied in silence

**Found by** an independent test of retention and purging.

**Showed.** A laptop had moved it offline. `sync` succeeded, and nobody was told.

**Cause.** Telling of a refused move was left to the hub, which had no row to tell of.

**Fix.** The workstation tells of such a move itself.

**Test.** `e25_a_late_move_out_of_a_purged_project_is_told_of`.
