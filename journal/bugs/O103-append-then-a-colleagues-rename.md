# O103: a colleague's rename made an unread append pass for a load (fixed unless the two cross)

**How it showed.** `calls` 400486491. A user appended to a colleague's file unread, and the colleague renamed it. The user then replaced it at its new name,
and nobody was told.

**Found by.** The simulator.

**Cause.** Only processes' bases went along with a colleague's rename. The version was the user's own, so the hub had nobody to tell.

**Fix.** A user who is behind goes along too, if the file's version was made here.

**Left.** The seed's own order: the rename reaches the hub first, and the append follows it. Nothing is carried while a change is queued at the old name. Carrying
at the verdict would mend that, and was not tried for lack of time. The content stays in history.

**Tests.** `renamed_unread::o103_*` and `known_bug_o103_*`.
