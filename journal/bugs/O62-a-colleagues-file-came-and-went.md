# O62: a new file conflicted with a colleague's deleted one, after an earlier rename

**How it showed.** Ann renames `r`, or `r/f`. Bob makes a new `r/f` and deletes it. Within the minute Ann creates `r/f`: it is a conflict, and Bob's deleted file is back.

**Found by.** An independent tester of the promises.

**Cause.** Any rename may begin a save, so her user's base outlasts it. The hub took every later version at the name for one that she had missed. It is [O35](O35-turns-through-a-scratch-name.md)'s cause.

**Fix.** A save at an empty name says whether its program had loaded the old version. If not, another file that a colleague put there and took away is
nothing to it. A colleague's version of the file itself still conflicts, and so does a reader.

**Test.** `renamed_aside::o62_*`, both of which failed before.

**Cost.** A new kind of base in the queue and the protocol.
