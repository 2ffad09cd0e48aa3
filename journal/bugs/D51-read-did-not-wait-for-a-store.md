# D51: a starved workstation gave the hub up, and so a read did not wait for a store

**Seen.** Once, in the outside check's scripted case `reads_wait_for_a_store` at `f74f48c`, on a busy machine. A second after both stores were killed, `cat` of an
uncached file began. It gave EIO, though a store was started four seconds later.

**Found by.** The independent check of the promises (P53).

**Traced.** The case held 37 times with single pauses of up to 1.5 s, of any node. With the reader's mount stopped four times for 1.1 s, and a millisecond or so to run in between,
it failed once in 19, and the mount logged that the hub was out of reach. The first failure left no log, so it may have had another cause.

**Cause.** A client forgave the pause in which the hub fell silent, but not a second one, during the 0.9 s that it then gives the replicas.
With neither hub nor store, a new read fails at once.

**Fix.** A client that wakes late gives the replicas that time again.

**Test.** `stalls::a_client_does_not_take_its_own_stall_*`, in the hub's service tests.

**Cost.** A machine that stalls for 0.2 s as it loses its network says that it is offline up to 0.9 s later, for each stall.
