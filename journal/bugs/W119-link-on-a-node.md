# W119: `link` gave EXDEV on an ephemeral node

**Cause.** A node copies no references, since its holds may end before the program closes the copy. `link` had no other way to copy.

**Fix.** `link` makes its whole copy within one call. So it may refer to the blocks, and fetches them before it saves. If that fails, it takes the name back.

**Test.** `ephemeral::w119_*`, which failed before.
