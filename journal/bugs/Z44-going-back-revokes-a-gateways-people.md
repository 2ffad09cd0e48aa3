# Z44: going back to a backup revoked everyone on a gateway that had once joined again

**Found by** an independent tester of the operator's tools, on release 1.

**Showed.** The people's mounts erased their keys, and a queued save was stranded.

**Cause.** Replacing a machine revokes its former id, so the register lists it. The restore revoked that again, and a revocation takes a gateway's people along.

**Fix.** From the ninth edition, a register strikes off only the machines that it names. People who really went with a gateway have lines of their own.

**Test.** `registers::z44_*` in the ledger's rules.
