# O73: a new private file takes the mode of a colleague's placeholder (open)

**Seen.** Bob left a new empty `f` of mode 644. Ann removed it, and at once ran `umask 077; : > f`. After a sync its mode was 644.

**Found by.** An independent tester, with random turns.

**Likely cause.** The hub keeps a colleague's placeholder, with its attributes, when another arrives.

**Left.** No fix was tried, and it has no test.
