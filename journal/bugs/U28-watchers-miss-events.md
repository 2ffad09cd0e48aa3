# U28: watchers miss events (open)

**Found by** a review of the manual's limits.

**Showed.** An SMB watch of a tree hears nothing of colleagues' changes in the folders below. A new inotify watch can miss early deletions and renames.

**Cause.** Samba watches only the top folder with inotify, whose events cannot name a path below it. A folder that was never listed is followed only once the mount has found its watch in `/proc`.

**Open.** No fix was tried in code. The first would need Samba's own messages, which are private to each of its versions.

**Test.** `smb::clients::known_bug_u28_*` shows the first.
