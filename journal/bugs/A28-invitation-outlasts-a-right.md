# A28: an invitation gave a right that had been turned off

**Found by.** An independent tester of operations.

**Seen.** Eve was invited as an admin. `admin user eve --admin off` succeeded, and she then joined as an admin.

**Cause.** Invitations were withdrawn only if their user lost a right, and she did not have it yet.

**Fix.** It goes by what was asked.

**Test.** `enrolment::a28_*` in the ledger's rules, which was seen to fail.
