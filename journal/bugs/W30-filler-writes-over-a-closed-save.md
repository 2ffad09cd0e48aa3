# W30: a closed save was in no history if it raced with a truncation

**How it showed.** The promise check had one such record. A stress test of three programs that append, empty and rewrite one file lost
a save within three seeds.

**Cause.** Others' unsaved writes were kept only at the moment of emptying. A program that had emptied the file, and wrote only after
another had appended, wrote over those bytes. If it also closed first, the other's `close` had nothing left to save. On a file that was
empty or new it did not even count as replacing, so it wrote over them in the ground too.

**Fix.** A writer that asked for an empty file is *filling* it until its save. Once it would write over another's unsaved bytes, or
another is replacing the file, it is a replacement with bytes of its own. What it covers becomes a version first (`calls/sharing.rs`).

**Test.** `writers::w30_*` and `writers::races`. Both fail on 68450a8.

**Cost.** More versions when programs race. Such a writer's half is unfinished if it is killed, though the file had no content.
Programs that write in place over each other's unsaved bytes still get what a local disk gives.
