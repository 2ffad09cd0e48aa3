# A17: the audit log omitted a file that was moved over another

**Seen.** `mv closed/plate open/notes` was recorded as a save of `notes` alone.

**Cause.** The record ignored a save's source.

**Fix.** It names the source, as a rename's record does.

**Test.** `enrolment::a17_*` in the ledger's rules.

**Cost.** A longer record for each save by rename.
