# O95: an append passed for a load if its version had left since the open

**How it showed.** `calls` 400240079. A program opened a colleague's file, which was then deleted. It added to it, the file came back, and its user
replaced it, unloaded, with no conflict.

**Found by.** The simulator.

**Cause.** Whose version a draft grew from was looked up at the first write, when the mirror no longer had it.

**Fix.** It is noted at the open.

**Test.** `renamed_unread::o95_*`.
