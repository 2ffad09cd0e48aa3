# O148: rotating a shared log froze it

**Found by** an independent test of saves.

**Showed.** `mv log monday; echo next >> log` conflicted if a colleague had appended last.

**Cause.** The base was chosen before the open was known to append.

**Fix.** A file that is created to append to, by one who never read the old one, goes on the version that was taken away, unread. After a rename so does any appended or empty file of a process with no base of its own.

**Test.** `needless::o148_*`.
