# W45: a lock that was taken offline never reached the hub

**How it showed.** A job took `flock` during a three-second cut. Long after, with both machines online, a colleague got the same lock. Nobody was told.

**Found by.** An independent tester of the core promises. The author of the fix found the same for a new file that is written before it is locked.

**Cause.** A lock that was granted without the hub was recorded nowhere in the drive.

**Fix.** Such locks are kept as owed, and asked for once the hub is back and has the file (`locks/owed.rs`). If a colleague was first, the holder is told.

**Test.** `locks::w45_*` in the drive's rules. The two about being offline failed before.

**Left at first.** Until its first save, a new file that has been written is unknown to the hub, so a colleague can make and lock one of that name. Their saves conflict.

**Tried, and undone.** The lock claimed the name with an empty version, as it does for a blank file. That kept the colleague out, but an independent tester and the simulator found four worse faults.
A `DONE` that was locked showed before its frames. The loser's save became a side against the winner's empty claim, which left the file empty. An edit of a deleted file lost
that file's history, and the deleter was not told. And a refused claim made its user forget what they had known, so a later save replaced a colleague's file.
Saving the written bytes instead would let any bystander's `flock` publish half a file.

**Second fix.** The hub leases the name, under an id that is a hash of its spot, so renewals and releases are those of any lock. That binds any file at the name. The drive gives it back once it has the file's
own lock, or the file has left (`locks/unsaved.rs`). A blank file asks for the name too, before it claims it, or its claim would conflict with the holder's save.

A name was at first refused to a blank file if a colleague's locked file had it. Two tests failed: that file should lose its claim and move on to the colleague's, and it stayed open instead. Now the hub lets it go on to claim.
One of the two also showed that a name whose only draft was cut short gave ENOENT to `open`, which [O84](O84-bystander-splits-a-save.md)'s fix had made easier to reach. Such a draft can now be joined.

**Cost.** One more round trip for the first lock on a new file, and one more release.
