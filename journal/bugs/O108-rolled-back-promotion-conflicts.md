# O108: a tool that rolls back its user's promotion of a folder conflicts

**Seen.** A running tool had read `d/f`. A shell of the same user ran `mv d v1; mv e d`, and the tool then ran `mv d e; mv v1 d`. `d/f` froze with the promoted content, and the
restored one became a side. There was no notice. O88's fix caused it.

**Found by.** An independent tester of O99's fix.

**Cause.** The tool's base passes to the promoted folder, and the hub judged the returning file by that base, against the promoted one.

**Fix.** If the file that comes back is the version that the mover knew, and the mover has missed nobody else's work at that path, the hub judges it by what the mover's user knows.
So a colleague's save that this workstation has yet to hear of is still a conflict. Another user's is known by O110's fix.

**Tests.** `swept::o108_*`. The roll-back was seen to fail; the other keeps the conflicts.

**What failed.** The attempt at O109 ended this conflict where the folders are exchanged twice (`mv d x; mv e d; mv x e`), but not in the roll-back. It also let a stale save through.

**A fault of the fix.** An independent tester had a colleague's file renamed into the promoted folder, and the roll-back displaced it with no conflict. Now it conflicts if any colleague's
file was ever renamed over that one. And another user's file stays theirs when it is renamed over one, as it does when it is moved. The test for this was written with the mend.

**Limit.** If the promoted file was a colleague's, the tool must load it first, as it must to replace it in any other way.
