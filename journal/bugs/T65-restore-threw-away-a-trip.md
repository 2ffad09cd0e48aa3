# T65: `restore --at` threw away a trip's earlier work

**Found by** an independent test with real programs.

**Showed.** Restoring to a time during an offline trip went back to before the trip.

**Cause.** The plan went by commits' times, and `history` showed no other.

**Fix.** The asking workstation's own changes count from when they were made, if they waited over 2 s. Its clock's present lag is allowed for. `history` also gives that time.

**Test.** `t65_*` in `studio/truthful/restoring.rs`.

**Left.** On another workstation the trip counts from its commits, as that one saw it. A clock that was slow during a save, and has been mended since, dates that save too early, so a restore can leave it.

An independent test of the fix found that a later offline `chmod`, tag or `touch` redated the queued save, in `fold_attributes`. `restore --at` then undid a save from before its time. An operation now keeps its own time apart from its file's ctime.

`limit_t65_*` shows that a colleague gets what the drive showed then, as from a file server's snapshot, and that the trip stays in the history.
