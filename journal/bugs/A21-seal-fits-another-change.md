# A21: a trace's seal fits another change

**Seen.** In the second review of access, as what the seals leave. After a restore, an altered workstation sends a different change under the id
and trace of one that it really made in the lost stretch. It counts at that time, and passes reservations from before the restore. It needs
the right to edit there, is judged by its base, and is in the audit log at its true time.

**Cause.** The seal covers the operation's id, time and predecessors, and not its change.

**Tried.** The service cannot seal the change that it is sent, since a repeat is answered with the first trace whatever it carries.
So the ledger must keep a digest, and a workstation rewrites the ids of merged folders in what it remembers.

A prototype put two things in the trace: a digest of the change without its folders' ids, and those ids. A change that is sent again
must have that digest, and each of its folders must be the one listed or have merged with it. It only counted mismatches, and enforced nothing.
In 1,858 simulated runs of `editing` and `crowded`, 16,608 changes were sent again, with 9 rewritten ids. None failed the check.

**Left.** The design looks sound, and is not built. The seal must cover both fields, and a mismatch must count from now. `Resent::restores` and
`Submission::folder_path` are outside the change, and would still let an altered workstation choose a restore's content or a save's place. They need the same.

**Test.** `claims::known_bug_a21_*` in the hub's service tests.
