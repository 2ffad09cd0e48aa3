# O146: Blender's saves were refused for good after a resolve

**Found by** an independent test of saves, with real Blender.

**Showed.** Two refused saves each left `shot.blend@`. The next save conflicted at that name, and every later one failed. If its last rename was refused, `shot.blend` was gone.

**Cause.** A leftover scratch file had bases like any other. Nothing undid the rename to a backup when the rename after it failed.

**Fix.** Whoever has never read a temporary name that extends a neighbour's replaces what is there, unread, so its owner is told. If a save's last rename is refused for its source, the file is put back. Letting that rename through would have published the colleague's scratch file, which the name shows.

**Test.** `needless::o146_*`.

**It came back** when content began to decide: Ann's next scratch file repeated her last, which passed for an outdated save. A save over a version that nobody here has read, at a temporary name, is now only told of (`users::o146_*`).

**Left.** Two saves that really race for the scratch name still conflict there.
