# H71: an unanswered command was taken back by a workstation that had not noticed the loss

**Found by.** An independent tester of operations, as a gap in the fixes for H30 and H54.

**Seen.** Bob's resolve committed, and his mount was killed before the answer. Ann saw the result. After a restore it was never sent again. If it had chosen a deletion, Ann hid a file
that Bob, online, read. Otherwise she went back to the old content.

**Cause.** Bob had seen nothing past the backup. So he took the hub for the one that he had asked, and took the command back.

**Fix.** The question carries the log index at which the command was sent. A hub that has lost history since does not take it back, and the workstation then treats it as
[H30](H30-failed-command-returns.md) says: it returns if someone saw it take effect.

**Test.** `restored_faults::commands::h71_*`, which was seen to fail.

**Later.** A lone replica whose disk had gone back, and did not know it yet, still took the command back. Now every hub at first only bars a slow copy of it. Its workstation goes on asking
for twice `resend-wait-seconds`, as after a loss that it had noticed, and then takes it back. `h71_so_it_does_*` was the expected failure before.

**Cost.** After a command that never reached the hub, its workstation asks about it once a minute for twenty minutes. One more row is read for each change.
