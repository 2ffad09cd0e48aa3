# D51: a read did not wait for a store (open)

**Seen.** Once, in the outside check's scripted case `reads_wait_for_a_store` at `f74f48c`, on a busy machine. A second after both stores were killed, `cat` of an
uncached file began. It gave EIO, though a store was started four seconds later.

**Found by.** The independent check of the promises (P53).

**Cause.** Not traced. Nineteen repeats held, on that build and on `70e28c1`.

**Left.** No fix was tried, and there is no test.
