# O167: a stale save wins by a numbered name or an append

**Found by** an independent test of recent fixes.

**Showed.** `unlink v1; rename v2 v1`, or an unlink and an append, replaces a colleague's edit with only a notice, and the user's own with none. e083d0a1 made a conflict.

**Cause.** A rename between numbered names never had a base. A file begun by appending had one only if its process had read the old file, though one that wrote it holds it too.

**Fix.** Such a rename is judged as any other if its caller had missed the name's last version, that got no lasting name, and the file that moves is no colleague's. So is the rename of a file that is not saved yet. Any other such move of one's own file carries the version that its caller knew at the new name, and the hub makes a conflict if that has been edited since. Only the hub can know that after an absence. If the edit got a lasting name, this takes a program that had the file itself, and a new file that is no older than the edit. A new log is free of its base only if the process has done nothing there but append, or, for a shell, if its user's last save was an append.

**Test.** The five `o167_*` tests of the drive's rules.

**Cost.** A logger that wrote its header without `O_APPEND` conflicts when it rotates a log that a colleague has added to.

**Left.** A file that was committed before the edit may take its number, once the edit has a lasting name. So may any that a person moves with `mv`, and a shell may begin a log there. Those are the calls of a renumbering or a rotation, and the colleague's work stays under the new name.

**Now a limit in the manual.** `like_a_local_disk::limit_o167_*` ends the same on a local disk, with the edit where its mover put it.
