# A21: a trace's seal fits another change

**Seen.** In the second review of access, as what the seals leave. After a restore, an altered workstation sends a different change under the id
and trace of one that it really made in the lost stretch. It counts at that time, and passes reservations from before the restore. It needs
the right to edit there, is judged by its base, and is in the audit log at its true time.

**Cause.** The seal covers the operation's id, time and predecessors, and not its change.

**Tried,** on paper. The service cannot seal the change that it is sent, since a repeat is answered with the first trace whatever it carries.
The ledger would have to keep a digest. But a workstation rewrites the ids of merged folders in what it remembers, so an honest change would
fail that check and lose its place in the order. A digest without folder ids would narrow this and not end it.

**Test.** `claims::known_bug_a21_*` in the hub's service tests.
