# T5: `restore` and `resolve` succeeded while a save that undid them uploaded

**Seen.** `restore --at` said that nothing had changed, and the mistake then committed. `resolve` left the conflict open.

**Cause.** Both waited 3 s for this machine's queue, and went on regardless.

**Fix.** They wait for every change queued at or under the path, and at the names along it, and fail if one is held or the hub
goes. Afterwards each asks the hub what the file now is.

**Test.** `truthful::restore_waits_for_*` and `resolve_waits_for_*`.

**Cost.** They take as long as the upload.
