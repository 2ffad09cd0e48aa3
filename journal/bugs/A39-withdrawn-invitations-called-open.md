# A39: `admin revoke` called the invitations that it had withdrawn open

**Found by** an independent test of the operator's tools.

**Showed.** With the bucket away, and a change waiting for it.

**Cause.** A revocation acts at once, and invitations were listed as the bucket had them.

**Fix.** They are listed from the state by which joins are judged.

**Test.** `a39_*` in `studio/enrolment/ending.rs`.
