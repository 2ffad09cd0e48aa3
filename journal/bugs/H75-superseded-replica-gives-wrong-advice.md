# H75: a superseded replica advised an override that serves nobody

**Found by.** An independent tester of operations.

**Seen.** It said to override it if the later hub was gone. Stores and workstations then refused it, as that hub had revoked it.

**Fix.** It advises a restore.

**Test.** `hub_faults::outdated::replicas_that_were_overridden_*` checks the words.
