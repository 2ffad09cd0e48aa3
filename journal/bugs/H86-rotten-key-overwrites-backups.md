# H86: one flipped bit in a replica's key made it overwrite every backup

**Found by.** An independent tester of the promises. 87b3e4c does it too.

**Seen.** The replica served and reported good backups. The recovery key opened none of them, and the sound ones had been overwritten.

**Cause.** The backups' key is derived from the authority's, which nothing checked. Under the wrong one, sound backups looked like empty slots.

**Fix.** An enrolment whose authority's key does not match its certificate is refused as damaged.

**Tests.** `certificates::tests::h86_*` flips every bit, and `backup::restorable::h86_*` runs a replica. The tester's script showed the fault; these two were written with the fix.

**Limit.** The enrolment's other secrets have nothing to be checked against.

**Cost.** None.
