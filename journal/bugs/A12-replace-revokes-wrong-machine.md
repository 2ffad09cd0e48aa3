# A12: `--replace` revoked the wrong machine

**Seen.** The old machine was revoked, a colleague's took its name, and the replacement's join revoked that one, with no
audit record.

**Cause.** The name was looked up at the join.

**Fix.** The invitation records the machine's id. A join revokes only that machine, or one that has since replaced it. An
invitation of 87b3e4c has no id, and revokes only a machine of its own user. Every revocation is audited in one place.

**Test.** `enrolment::a12_*` in the ledger's rules.

**Cost.** None.
