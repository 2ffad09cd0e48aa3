# D110: `warm` could fail beside desks full of pins, in an office that was otherwise empty

**Found by** a rare failure of `warming::warming_succeeds_though_*`.

**Showed.** That test failed once, and its message was lost. It then passed 200 times. With the refetching of lost blocks taken out, 2 runs of 24 had a block "on no running machine", both in the first order.

**Cause.** A keeper took machines that had told it nothing to have as little room as those that had. If only desks full of pins had spoken, none counted as cramped, and the office seemed too small to deserve copies.

**Fix.** Announcements say how much is pinned. A silent machine is taken to have a whole cache.

**Test.** `d110_*` in the directory's tests, which failed without the fix.
