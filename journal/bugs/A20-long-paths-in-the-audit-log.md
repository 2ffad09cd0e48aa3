# A20: long paths made part of the audit log unreadable

**Seen.** After 4,200 saves under a 10 KB path, `admin audit` failed as too large.

**Cause.** Paths were added after the page had been sized.

**Fix.** The page ends once its records, with their paths, reach the limit.

**Test.** `enrolment::a20_*` in the ledger's rules. It was written after the fix; the bug's script failed before it.

**Cost.** None.
