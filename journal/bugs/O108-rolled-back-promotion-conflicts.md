# O108: a tool that rolls back its user's promotion of a folder conflicts (open)

**Seen.** A running tool had read `d/f`. A shell of the same user ran `mv d v1; mv e d`, and the tool then ran `mv d e; mv v1 d`. `d/f` froze with the promoted content, and the
restored one became a side. There was no notice. O88's fix caused it.

**Found by.** An independent tester of O99's fix.

**Cause.** By reading: the tool's base passes to the promoted folder, and the hub judges the returning file by that base, against the promoted one.

**Test.** `swept::known_bug_o108_*`.
