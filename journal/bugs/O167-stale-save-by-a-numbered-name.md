# O167: a stale save wins by a numbered name or an append

**Found by** an independent test of recent fixes.

**Showed.** `unlink v1; rename v2 v1`, or an unlink and an append, replaces a colleague's edit with only a notice, and the user's own with none. e083d0a1 made a conflict.

**Cause.** A rename between numbered names never had a base. A file begun by appending had one only if its process had read the old file, though one that wrote it holds it too.

**Fix.** Such a rename is judged as any other if its caller had missed the name's last version, that got no lasting name, and the file that moves is no colleague's. A new log is free of its base only if the process has done nothing there but append, or, for a shell, if its user's last save was an append.

**Test.** The three `o167_*` tests of the drive's rules.

**Cost.** A logger that wrote its header without `O_APPEND` conflicts when it rotates a log that a colleague has added to.

**Left.** Whoever moves a colleague's version to a lasting name may rename a numbered file to the old one, and a shell may begin a log there. The colleague's work stays under the new name.

Offline, a stale save from a numbered name that keeps a `.bak` also passes for two moves, and the colleague's edit ends there untold: `known_bug_o167_*`. An independent test of the fix found that. e083d0a1 made a conflict.
