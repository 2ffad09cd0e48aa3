# H71: an unanswered command was taken back by a workstation that had not noticed the loss

**Found by.** An independent tester of operations, as a gap in the fixes for H30 and H54.

**Seen.** Bob's resolve committed, and his mount was killed before the answer. Ann saw the result. After a restore it was never sent again. If it had chosen a deletion, Ann hid a file
that Bob, online, read. Otherwise she went back to the old content.

**Cause.** Bob had seen nothing past the backup. So he took the hub for the one that he had asked, and took the command back.

**Fix.** The question carries the log index at which the command was sent. A hub that has lost history since does not take it back, and the workstation then treats it as
[H30](H30-failed-command-returns.md) says: it returns if someone saw it take effect.

**Test.** `restored_faults::commands::h71_*`, which was seen to fail.

**Limit.** A lone replica whose disk went back with no override must have learnt that, from a store or another workstation, before Bob asks (`known_bug_h71_*`).

**Tried.** Every hub at first only barred a slow copy of the command. Its workstation went on asking for twice `resend-wait-seconds`, and then took it back. The expected failure then passed,
as did the drive's and the ledger's tests and 2,500 simulated seeds. So a fix exists. It was not kept, because it changes what follows every unanswered command, and nobody else had tried to break it.

**Cost.** None.
