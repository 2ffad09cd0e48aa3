# V19: after a revocation, folders listed as empty and pins were ready

**Found by** an independent test of the core.

**Showed.** While it was revoked, and after a new `join` until it was online, a laptop listed full folders as empty. `pin` said that 0 files were ready.

**Cause.** It forgot the files, and left their folders' listings marked whole.

**Fix.** Those folders count as never listed, so offline they give EIO. While it is revoked, one with unsent work shows just that work, and no pin is ready.

**Test.** `v19_*` in `studio/enrolment/ending.rs`, seen to fail without the fix.

**Cost.** After a new `join`, unsent saves in such a folder cannot be opened until the hub has answered once.

**A fault of the fix,** found by `a_revoked_machine_is_refused_*`. A running program could no longer save there. While it is revoked, its folders therefore still show only unsent work.

**Later.** While it was revoked, a folder with no unsent file still listed as empty, and could be removed. Both now give EIO (`v19_a_revoked_*`).

**Left.** So that programs can save, a name that it has forgotten gives ENOENT, and a folder with unsent files lists just those.
