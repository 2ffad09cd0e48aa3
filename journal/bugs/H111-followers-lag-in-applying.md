# H111: a failover took 41 s

**Open.** It was seen once, and nothing was lost. [hub-engine.md](../hub-engine.md#measured) has what is known.
