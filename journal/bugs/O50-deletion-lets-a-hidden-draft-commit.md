# O50: a deletion let a hidden draft commit

**Seen.** `calls` 100720516. A program that had found no file was still writing, when a colleague's other file took the name.
Another program deleted that unread. The first one's save then committed, where a save begun a moment later is a conflict.

**Cause.** The draft was based on "no file", which conflicts only while a file is there. Emptying the name bound the misses
that were remembered, and not those in open drafts.

**Fix.** It binds those too, if one of their writers has missed a colleague's version.

**Test.** `unloaded::o50_*`.
