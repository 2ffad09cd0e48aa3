# E43: a purge destroyed the unsent copy of a workstation that was not upgraded

**Found by** an independent test of the operator's tools.

**Showed.** A desk on e083d0a1 copied a clip into another project. The source was purged, and the copy never committed.

**Cause.** The hub trusted the absence of a loan, and e083d0a1 takes none.

**Fix.** Until a workstation of an earlier release has renewed its hold, a purge spares every block that it may know. After that it spares what the workstation names.

**Test.** `e43_*` in the ledger.

**Cost.** A purge frees nothing while such a machine is away or revoked, unless it is let go. The report says so.
