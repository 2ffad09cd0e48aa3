# W43: a locked file that its holders remove ended in a conflict

**How it showed.** Two workstations looped on `open(O_CREAT)`, `flock`, check the inode, work, `unlink`, `close`. Within a dozen turns two empty files
conflicted, and every later `open` gave EBUSY.

**Found by.** An independent tester of the core promises.

**Cause.** The unlink waited two seconds for a refill, so its program's next `open` took it back, though the lock had passed on. And a new file kept
whatever base its program had at that name. With one, it was not claimed on the hub, so it was not locked there either. The seeded test found two holders that way.

**Fix.** Only the holder's own programs can take its unlink back, and only until the lock passes on. If the file is empty, nobody can. A file that is locked while new and
blank always claims its name. If its program or user had read an older file there, what it writes is still checked, so it must read the new one first.

**What failed.** The first fix made every unlink by a holder final, and forgot the base of any process that had not itself read. An independent tester showed that
`flock f` around `rm f; write f` then lost the file's history, published a killed half, and let a stale save through. It also left a reader's new file unlocked.

**Also found,** by the seeded test with two workers on one workstation: a writer that was outdated at its `open`, and waited for the lock while its neighbour saved,
kept that base, and conflicted. Its turn is now judged at its first write.

**Test.** `locks::removed::w43_*` in the drive's rules, each seen to fail. The seeded one failed on about one seed in six, and now passes 2,000.

**Cost.** A program that unlinks and refills an empty file that it has locked leaves the name empty in between. The conflict of an outdated reader that locks
its new file is with that empty file, where it was with the deletion.
