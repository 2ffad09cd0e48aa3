# O85: only the first emptying of an open file was judged

**How it showed.** `calls` 300618622, 300646042, 400027317 and 400109509. A program emptied a colleague's version when that was allowed: it had never
known the file, or held its lock. Then it peeked at the file, or another save of its user's became a side there. It emptied the file again, and that save
committed with only a notice.

**Found by.** The simulator.

**Cause.** The guard was asked once for each open.

**Fix.** It is asked at each emptying. As ever, its answer can only add a conflict.

**Cost.** A writer under a lock that reads its own unsaved draft through a second open, and empties it again, counts as a reader, and conflicts if it is behind.

**Test.** `turns::o85_*`.
