# O146: Blender's saves were refused for good after a resolve

**Found by** an independent test of saves, with real Blender.

**Showed.** Two refused saves each left `shot.blend@`. The next save conflicted at that name, and every later one failed. If its last rename was refused, `shot.blend` was gone.

**Cause.** A leftover scratch file had bases like any other. Nothing undid the rename to a backup when the rename after it failed.

**Fix.** Whoever has never read a temporary name that extends a neighbour's replaces what is there, unread, so its owner is told.

**Test.** `needless::o146_*`.

**Left.** A refused last rename still leaves the name empty.
