# O166: a save that moves its old file aside starts a new history

**Found by** an independent test of recent fixes.

**Showed.** One program renames `f.hip` to `backup/f_bak1.hip`, `f.0001.hip` or `.smbdelete…`, and refills the name. Colleagues can find it missing, and the history stays with the moved file. e083d0a1 joined these.

**Cause.** Since O134's fix, `first_step_at` joins a mover's own refill only if the new name is beside the old and extends it. It could join whenever that very process refills the name.

**Open.** No fix has been tried, and it has no test.
