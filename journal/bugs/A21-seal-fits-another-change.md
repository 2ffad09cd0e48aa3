# A21: a trace's seal fits another change

**Found by.** The second review of access.

**Seen.** After a restore, an altered workstation sends a different change under the id
and trace of one that it really made in the lost stretch. It counts at that time, and passes reservations from before the restore. It needs
the right to edit there, is judged by its base, and is in the audit log at its true time.

**Cause.** The seal covered the operation's id, time and predecessors, and not its change.

**Fix.** The service cannot seal the change that it is sent, since a repeat is answered with the first trace whatever it carries. So the ledger puts a digest of the change in the trace,
and the seal covers that. The ids of its folders are listed beside the digest, since a workstation rewrites them when folders merge. A restore's content and the folder that a save's path leads to are
part of it. A change that does not match counts from now, and passes no reservation.

**What failed.** One hash over the ids as merged. Folders can merge the other way round the second time, and 49 honest changes in the drive's tests did not match.

**Tests.** `claims::a21_*` in the hub's service tests, which had been expected to fail, and `restored_faults::commands::a21_*`.

**Cost.** About 40 bytes in each trace, and a hash for each operation.
Of 4,800 simulated runs, one had an honest save that did not match. See [H60](H60-honest-save-fails-its-digest.md).
