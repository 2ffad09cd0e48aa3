# D20: offline, a read hung behind a player that waits

**Seen.** A second program's read of the frame at which a player was waiting hung until the network was back.

**Cause.** The player's read keeps its pages locked, so the kernel queues the other behind it, and the drive never hears of it.

**Fix.** With the hub away, an `open` of such a file needs the awaited block too, and so fails at once. And only one process
at a time reads a stored version through the page cache. Any other that opens it meanwhile reads straight from the drive.

**Test.** `outages::late_and_offline::r4_*`.

**Cost.** While a player waits, for 30 s at most, other programs cannot open that file even for a part that is cached. A
second program's small reads of a file that another has open are several times slower.

**Left.** A mapping always uses the page cache, and so does every read before Linux 6.6. A program that uses it can still wait
behind a player that does too. The kernel passes on neither the second read nor the fact of a mapping, and any answer
to the first read ends it. An inode for each process would part them, and share no page between two runs of one program.
Failing the player's read would free the other, but a failed page of a mapping is SIGBUS, and R11 promises that a player waits.
Test: `known_bug_D20_*`.
