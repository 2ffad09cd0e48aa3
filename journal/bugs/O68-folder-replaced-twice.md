# O68: an outdated folder silently replaced one that a colleague had put in its place

**Seen.** Ann has had `d/f`. Bob runs `mv d old; mv n d`, with a new `d/f` that nobody of hers reads. She then runs `rm -r d; mv m d`, or makes `d` again and
copies into it. There was no conflict and no notice, and Bob's file was only in the trash. Her `rm d/f` told nobody either, nor did `cat d/f` and then a `cp` over it.
Since W43's fix, the same went for an unlink under a lock and a refill.

**Found by.** Independent testers of the guard's fixes and of W43's.

**Cause.** Nobody falls behind when a colleague's new folder brings another file to a known path. Her base stays in the first folder, and the second
replacement is checked against that, or is a fresh start.

**Fix.** Knowledge follows the path (`calls/inheriting.rs`). When a colleague's file comes to a path in another folder, the bases of the former
folders pass to it, and their owners fall behind. From there on it is guarded like a file that was saved in place. A folder that has taken a known path
is listed before it is moved, so that this can happen first. Only programs that have read it are held to a file in a folder with a lock's name.

**Test.** `swept::o68_*` and `scripts::o68_*` in the drive's rules. `sequences::o76_*` compares every short sequence with the same at a file that stayed in its folder.

A tester's lone user had conflicted with their own symlink in a remade folder, after a restart. That was not traced, and no longer shows.

**Cost.** Machines that take turns at `rm -rf out; mkdir out; cp … out` without loading each other's files now conflict, as turns at `rm f; cp new f` do.
Renders do not. Moving such a folder waits for its listings, and fails offline if it was never opened.

**What failed.** The first fix put nobody behind, to spare those turns, and only told the author of a deletion. It needed a case each for a peek (O72) and for
read-ahead (O75), and missed renames, appends and locks (O76). A notice when her folder moves in, by marking the succession as doubted, never showed.
