# O108: a tool that rolls back its user's promotion of a folder conflicts (open)

**Seen.** A running tool had read `d/f`. A shell of the same user ran `mv d v1; mv e d`, and the tool then ran `mv d e; mv v1 d`. `d/f` froze with the promoted content, and the
restored one became a side. There was no notice. O88's fix caused it.

**Found by.** An independent tester of O99's fix.

**Cause.** By reading: the tool's base passes to the promoted folder, and the hub judges the returning file by that base, against the promoted one.

**Test.** `swept::known_bug_o108_*`.

**What failed.** The attempt at O109 ended this conflict where the folders are exchanged twice (`mv d x; mv e d; mv x e`), but not in the roll-back. It also let a stale save through.

**Left.** Sparing a file that comes back with the version that the mover knew was not tried. An outdated tool could then displace a colleague's file unnoticed, unless the rule also
asked who had saved that, and O110 shows that the workstation can get this wrong.
