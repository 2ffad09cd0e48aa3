# O103: a colleague's rename made an unread append pass for a load (fixed)

**How it showed.** `calls` 400486491. A user appended to a colleague's file unread, and the colleague renamed it. The user then replaced it at its new name,
and nobody was told.

**Found by.** The simulator.

**Cause.** Only processes' bases went along with a colleague's rename. The version was the user's own, so the hub had nobody to tell.

**Fix.** A user who is behind goes along too, if the file's version was made here.

That left the seed's own order, in which the rename reaches the hub first and the append follows it. Nothing is carried while a change is queued at the old name.
So the same is now done when the last save there is found to have followed its file.

**Tests.** `renamed_unread::o103_*`.
