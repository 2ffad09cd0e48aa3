# V1: the whole mount deadlocked under ordinary load

**Seen.** A program opened 64 or more files to write in a folder where others were creating files. Every new
process that touched the drive then hung, past SIGKILL.

**Cause.** Each such open has the kernel expire a name, which waits for the folder's lock. Those waits ran on the
runtime's blocking pool of 64 threads. The request that held the folder needed the same pool to identify its caller.

**Fix.** `mount/src/kernel_waits.rs` gives each kind of call that waits on the kernel a pool of its own, in an order
that has no cycle: expiring names, reading `/proc`, dropping pages. Expiries are merged, and a folder takes one thread.

**The same shape elsewhere.** Reading an ancestor's `/proc/PID/stat` waits for its `execve`, which may wait for a flush or
a read that needs the runtime's pool; and dropping pages waits for reads. Both have moved. The channel to the
invalidation thread is unbounded, and only `rushes sync` waits for that thread. Pruning reads `/proc` on one thread at a time.
The sealers' pool, the readers' and uploads' semaphores and the network's channels hold nothing that waits on the kernel.

**Test.** `kernel_waits::opening_many_files_in_a_folder_that_is_held_does_not_hold_up_other_programs` hung before the fix.

**Cost.** Up to 192 more threads at worst, started on demand and ended when idle.
