# W16: A workstation, alone, conflicted with itself

**How it showed.** Threads that raced on one file got EBUSY for good, 3 times in 32 on a loaded machine.

**Cause.** A read was noted some time after its open. If the same program or user had saved meanwhile, that moved
their base back to the older version, and their next save was a conflict. A seeded race of the drive's calls failed in
532 of 3,000 seeds, and in none with the late reads left out.

**Fix.** A read of a version that is no longer shown never replaces a base that is another version
(`calls/loading.rs`).

**Test.** `racing::w16_*` in the drive's rules.

**Tried.** Running the studio test 32 times on two cores did not show it.

**Cost.** None.
