# O172: a resolver's next export conflicts with the file that they kept

**Found by** an independent test of the fix for O156.

**Showed.** After `resolve --keep FILE`, writing over the file without reading it gave a conflict.

**Cause.** That fix treats the whole command as a previewer, so its save no longer moves its user's base.

**Fix.** None. The fix stays, since O156 replaced work untold, and this keeps both contents.

**Test.** `truthful::known_bug_o172_*`.
