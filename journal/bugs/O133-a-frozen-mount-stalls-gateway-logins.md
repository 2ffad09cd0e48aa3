# O133: a frozen mount stalls everyone's new sessions on a gateway

**Found by.** Pausing one person's mount. Two gateway tests in other labs on that machine timed out meanwhile.

**Cause.** Samba's `glusterfs_fuse` module looks at the machine's other mounts. With Bob's paused and its root's attributes uncached, Ann's new
session waited in `newfstatat`. Without that module it did not. `fileid` probably does the same at the first open, for mounts that the person can reach. That was not traced.

**Open.** It costs a wait, until that mount runs or is killed. Dropping the module costs more: 20 new files in a folder of 18,000
took 7.5 to 7.6 s without it, and 0.5 to 1.2 s with it (three turns each, on a shared machine).
A test that pauses a mount can stall a gateway's test beside it for as long.

**Since mended,** as [gateway.md](../gateway.md#what-failed) says: a trace shows a session looking only at its own mount. The cost in wide folders is open.
