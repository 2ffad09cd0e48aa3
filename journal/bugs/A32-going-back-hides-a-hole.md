# A32: going back to a backup dropped later revocations

**Found by** an independent test over a faulty S3 service.

**Showed.** After one 403, `restore --backup` succeeded, and a revoked laptop read new work.

**Cause.** Revocations and the way back were taken from a replay that had stopped early, and its loss was forgotten.

**Fix.** The loss is judged before going back, and the message names revocations. See also [H117](H117-a-refusal-is-called-damage.md).

**Test.** `a32_going_back_to_a_backup_does_not_hide_a_hole_with_revocations_behind_it`.
