# T22: the only store could be revoked with no warning

**Seen.** The page had its usual wording. Saves then stayed uncommitted, and backups stopped.

**Cause.** Only replicas were checked.

**Fix.** The page warns before, and `admin revoke` says so after. It is not refused, because a stolen store must be
revocable.

**Test.** `console::honest::t21_t22_*`.

**Cost.** None.

**The only one that serves.** The page gave no warning if a second store was enrolled but dead. Test: `console::honest::t22_*`.
