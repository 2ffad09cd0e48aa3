# O173: a new file conflicts at a name that a colleague used and left

**Found by** an independent test of recent fixes.

**Showed.** One desk moved `f` away. Another moved it back, replaced it and at once moved that away. A new `f` by the first then conflicted about half the time. e083d0a1 does it too.

**Cause.** Not traced. A batch of the feed may hide the brief stay.

**Fix.** None tried.

**Test.** None.
