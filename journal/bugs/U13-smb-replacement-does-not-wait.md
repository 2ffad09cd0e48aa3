# U13: `--wait-for-hub` does not wait for an SMB replacement in place (open)

**Found by** a review of the manual's limits.

**Showed.** The client hears "saved" while only the gateway has the save.

**Cause.** Only Samba's answer to its client tells that `close` from the one that follows a lost session (W60). So the save cannot be sent before the answer.

**Open.** No fix was tried in code. Sending it first would bring W60 back. Holding the client's next request would not make the answer true.

**Not a limit.** Plain Samba also answers with one copy, but every colleague can read that at once. So the control does better, and this stays a known issue.

**Test.** `smb::clients::known_bug_u13_*`.
