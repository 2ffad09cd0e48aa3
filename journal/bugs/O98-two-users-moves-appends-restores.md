# O98: a move, an append or a restore let one user of a workstation bury another's file

**Seen.** With two Unix users, as behind an SMB gateway: Bob moved his file to a name that Ann had known, and her deletion told nobody. She appended to his unread file and then
replaced it. His save was restored, and her stale copy won. Between workstations each is a conflict or a notice.

**Found by.** An independent tester of real programs.

**Cause.** Only a save put the other users behind. An append asked whether the version was another machine's, and a restore ended every user's base.

**Fix.** A move puts them behind too, and an append asks who saved. After a restore or a resolve, the users who had another version are behind.

**Test.** `users::o98_*`.

**Cost.** It is not known which of several users restored a file, so that one must load it too before replacing it.
