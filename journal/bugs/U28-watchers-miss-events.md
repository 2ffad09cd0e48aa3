# U28: watchers miss events

**Found by** a review of the manual's limits.

**Showed.** An SMB watch of a tree heard nothing of colleagues' changes in the folders below. A new inotify watch can miss early deletions and renames.

**Cause.** Samba watches only the top folder with inotify, whose events cannot name a path below it. A folder that was never listed is followed only once the mount has found its watch in `/proc`.

**Options.** Samba's own messages are private to each of its versions. A touch of the subfolder would not reach a client that asks only for names, and does not say what changed.

**Fix.** Samba passes an event's name on untouched, and SMB separates a path with backslashes, which Linux allows in a name. So the change is echoed on the watched folder at a stand-in called `below\f`, and the client hears the true path.
A path of over 255 bytes is told as a change to the last folder that fits.

**Test.** `smb::clients::u28_*`, which heard nothing before.

**Cost.** The mount cannot see whether a watch is of the tree, so a watch of one folder hears of those below too.

**Left.** Only folders that the mount follows are heard of: those that have been listed there since it last caught up. `smb::clients::known_bug_u28_*` shows that. Following every tree was rejected, since a window on the top folder would have each person's mount list the whole drive.
Nothing is echoed at a folder that a program other than Samba also watches on that mount, as that would take the path for a name. A new watch's early events are as they were.
