# O118: a peek at a save made here let a program delete a colleague's file untold (fixed)

**How it showed.** `calls` 610062445. A program had loaded a file, and peeked at its own workstation's later save. Another program moved a colleague's file to that name,
and the first deleted it before the move was sent. It went to the trash with no conflict.

**Found by.** The simulator.

**Cause.** The program counted as behind only its own user, which excuses a deletion. That changes only when the hub has the colleague's file at the name.

**Fix.** It is no excuse while a colleague's file is on its way there.

**Test.** `renamed_unread::o118_*`.
