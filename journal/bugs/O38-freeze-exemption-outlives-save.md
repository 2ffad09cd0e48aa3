# O38: a program could open a frozen file long after its slow save

**Seen.** `editing` 100014412 and `crowded` 100000831 and 100111498: a file with an open conflict was opened to write (C10).
The save became a side, so nothing was lost.

**Cause.** A program that has emptied a name may refill it during a conflict. That ended only when a save was queued there. So it
outlived the removal of the folder, a new file that was unlinked or renamed unsaved, and the moment between a `close` and its release.

**Fix.** Each of those ends it.

**Test.** `racing_names::o38_*`. The checker's own exemption never expired after a slow refill, and now ends with any save there.
