# W23: Plain calls gave ESTALE

**How it showed.** About once in 500 processes that raced on a few names, in `open` and `truncate`.

**Cause.** The mount refuses an open at the wrong inode with ESTALE, and counts on the kernel's one further attempt.
1. If that attempt found the name empty, the kernel gave up without a word. The thread's next open was then taken for
   the second attempt, and its real second attempt for a first.
2. A folder or link on the path that was missing, and there a moment later, ended the attempt in the same way.
3. `readlink` failed on a link that a new file was replacing, which used the one attempt up.
4. On a full disk the second attempt was refused for its inode before anyone asked about room.

**Fix.** An open with other flags ends the record of an earlier one, and a refused attempt is always recorded again. A
path that goes on past a name is no longer thought to end there. A link's inode keeps its target. Room is checked first.

**Test.** `writers::w23_*`, which is a race, and shows the first cause. The next two were seen to go in a longer race
with folders and links, and the last was found by reading.

**Cost.** None.
