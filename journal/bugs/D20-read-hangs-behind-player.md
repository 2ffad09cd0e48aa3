# D20: offline, a read hung behind a player that waits

**Seen.** A second program's read of the frame at which a player was waiting hung until the network was back.

**Cause.** The player's read keeps its pages locked, so the kernel queues the other behind it, and the drive never hears of
it.

**Fix.** The reader knows which blocks are being waited for. With the hub away, an `open` of such a file needs that block
too, and so fails at once for a process that may not wait.

**Test.** `outages::late_and_offline::r4_*`.

**Cost.** While a player waits, for 30 s at most, other programs cannot open that file even for a part that is cached.

**Left.** A program that already had the file open, and reads the very pages that the player waits for, still waits with it.
The kernel never passes that read on. Test: `known_bug_D20_*`.
