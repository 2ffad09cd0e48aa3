# H133: a laptop could not be told where the hub had moved

**Found by** an independent test of the operator's tools.

**Showed.** It was off while the lone replica moved, and stayed offline.

**Cause.** `join` reached the hub, heard that the machine was enrolled, and kept none of the token's addresses.

**Fix.** If this studio's hub answers at an address that the machine lacks, `join` keeps it and succeeds.

**Test.** `h133_*` in `studio/enrolment.rs`.
