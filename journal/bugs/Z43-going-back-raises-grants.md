# Z43: going back to a backup raised grants, and brought withdrawn ones back

**Found by** an independent tester of the operator's tools, on release 1.

**Showed.** A viewer of two projects had `--all-projects` for a while, and lost one project after a backup. After `hub restore --backup`, and with the wider right turned off again, she was an editor of both.

**Cause.** The restore kept the lesser access of the two histories as a grant, and access includes the right to every project.

**Fix.** From the ninth edition, that right stands in for a grant only where the restore takes it away.

**Test.** `registers::z43_*` in the ledger's rules.
