# O92: a new file conflicts with a colleague's that went with its folder (open in part)

**Found by.** A lead from the check of [O62](O62-a-colleagues-file-came-and-went.md)'s fix.

**Seen.** Ann renames `r`. Bob makes a new `r/f`, and removes the file and the folder. Within the minute Ann makes `r` and `r/f` again, or moves a whole folder there. It is a conflict, and Bob's file is back.

**Cause.** O62's rule looked only at the name in the save's own folder, not in the folder that this one replaced.

**Fix.** It looks there too. A program that had loaded the old file still conflicts.

**Left.** A folder that is moved into place. Its files are judged by `Succeed`, which does not say whether their program had loaded anything; without that, the rule would let a reader through.
Adding it changes the queue and the protocol, and was not attempted: it can only take a conflict away, and both contents are kept as it is. If Bob renamed his folder away instead, it also conflicts: the hub does not know who moved a folder, and it may have been Ann.

**Then.** [X2's rule](X2-publishing-in-turns.md) for a path that a colleague has emptied ended both for a user's base. A process's own base still conflicts.

**Tests.** `reviving::o92_*`, which were seen to fail.
