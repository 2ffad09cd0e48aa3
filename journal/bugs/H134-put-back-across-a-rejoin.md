# H134: a disk that was put back across a rejoin sent its changes twice

**Found by** an independent test of the operator's tools.

**Showed.** False conflicts, and a rename that a colleague had undone.

**Cause.** Verdicts were sought only under the ids that the data folder remembered.

**Fix.** They are also sought under those of the machines that the sender replaced.

**Test.** `h134_*` in the ledger's `enrolment.rs`.

**Left.** If the copy joins without `--replace`, nothing links it to the later id.
