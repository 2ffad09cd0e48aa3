# O71: seven seeds of `calls` take a colleague's unloaded content away with no conflict (open, not traced)

**Seen.** Seven of the latest 235,000 seeds, which [the manual](../../docs/testing.md#the-simulator) lists. Three saves had a base that gives a notice.
Three deletions and one save did not.

**Found by.** The simulator.

**Left.** They were not traced to a cause, so some may be the checker's fault. No fix was tried, and there is no test.
