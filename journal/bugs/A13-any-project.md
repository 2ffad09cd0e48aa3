# A13: an editor of all projects could rename and delete any of them

**Seen.** A render farm's user renamed a colleague's project, and removed an empty one. The manual gave that only to admins.

**Cause.** The right to create projects passed for control of them all.

**Fix.** `User::controls`: the project's admin, or its maker while they may still create projects. The hub and the drive both ask it, so a
program gets EACCES at once. The hub refuses such a change and does not hold it, since no access was lost that could return.

**Tests.** `access::a13_*` in the ledger's rules, and `lost_access::a13_*` in the drive's.

**Cost.** Tidying away a colleague's project needs a grant of `admin`.
