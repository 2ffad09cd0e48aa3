# T27: with a fast clock, `restore --at "2s ago"` said that nothing had changed

**Seen.** On a machine whose clock was months ahead, the time was in the hub's future.

**Cause.** It was counted back on this machine's clock, and versions are dated by the hub's.

**Fix.** A time that was typed as so long ago is moved by the difference between the clocks. Any time that the hub has not
reached is refused.

**Test.** `truthful::restore_counts_back_*` and `restore_names_where_each_file_went_*`.

**Cost.** An idle log's time stands still, so each such restore adds one empty entry to read it.
