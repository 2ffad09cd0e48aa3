# T17: `release` did not wait for a scope that was made again

**Seen.** A reserved file was deleted and written again, and `release` returned with the save unsent. That save carried no
reservation either.

**Cause.** Both went by the scope's id, and the new file has another.

**Fix.** `release` also waits for whatever is queued at the reservation's path. A change at the name of a deleted scope, or
below a folder made there, carries the reservation.

**Test.** `truthful::release_waits_for_*` and `l5_a_late_save_at_the_name_*`.

**Cost.** None.
