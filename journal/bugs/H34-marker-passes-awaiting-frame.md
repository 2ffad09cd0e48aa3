# H34: after a restore, a marker came before its frame

**Seen.** `crowded` seed 84001412. A frame waited for a colleague's lost render, and its marker went ahead after 20 seconds.

**Cause.** That wait is shown as a hold, and a marker passes held saves, since a reservation can last for weeks.

**Fix.** A marker passes no save that only awaits a lost change. Such a wait ends by itself.

**Later.** A marker that was sent again also passed a save whose answer had overtaken its predecessor's (`editing` 100465803).
Such a save was left out in case it had followed the marker. It now counts if the hub had it in an earlier millisecond.

**Test.** `restored_markers::h34_*`.

**Cost.** The marker waits as long as the frame, at most twice `resend_wait_seconds`.
