# V19: after a revocation, folders listed as empty and pins were ready

**Found by** an independent test of the core.

**Showed.** While it was revoked, and after a new `join` until it was online, a laptop listed full folders as empty. `pin` said that 0 files were ready.

**Cause.** It forgot the files, and left their folders' listings marked whole.

**Fix.** Those folders count as never listed, so offline they give EIO. While it is revoked, one with unsent work shows just that work, and no pin is ready.

**Test.** `v19_*` in `studio/enrolment/ending.rs`, seen to fail without the fix.

**Cost.** After a new `join`, unsent saves in such a folder cannot be opened until the hub has answered once.

**A fault of the fix,** found by `a_revoked_machine_is_refused_*`. A running program could no longer save there. While it is revoked, its folders therefore still show only unsent work.

**Later.** While it was revoked, a folder with no unsent file still listed as empty, and could be removed. Both now give EIO (`v19_a_revoked_*`).

**Left then.** So that programs can save, a name that it has forgotten gives ENOENT, and a folder with unsent files lists just those.

## The rule: a revoked desk is no drive, and a data folder has one user

This also ends A38, H134 and V20.

**Problem.** Each earlier fix kept programs saving on a revoked desk. A folder that takes a save must answer for its names, and it had forgotten them. So it said ENOENT,
and `touch` and then a rewrite replaced a colleague's file untold after the next `join` (V20). Likewise, every way in which a data folder showed its last user's work had to be hidden by itself.

**Rule.** A forgotten folder gives EIO for every name. Every other new change gives EACCES, in the one place through which all refusals pass. A file that was open still saves, as a `close` is never refused.
`join` names the folder's user in its application, and the hub refuses another's invitation before spending it. The applicant checks the admission too, for an older hub.

| Option | Why not |
|---|---|
| Check only in the applicant | The invitation is spent, and with `--replace` a machine is struck off, before it can know the user |
| Check in the ledger | It needs a new field in the log, for a refusal that writes nothing |
| Point to `export-queue` alone | An append to an uncached file exports with zeros. So the error counts the saves, and says to join again as their author |
| Delete `hub/last_users.rs`, as was planned | Folders that an earlier release gave to another user would show the last user's saves again. It stays for them |

**Tests.** `v19_a_revoked_workstation_takes_no_new_change_*` and `a38_join_refuses_*` in `studio/enrolment/ending.rs`. Their predecessors asserted the bugs, and passed.

**Cost.** An editor on a revoked desk must save elsewhere, and its unsent saves can no longer be read through the mount.

**Left.** In a folder that an earlier release gave to another user, `status` can still name the last user's paths.
