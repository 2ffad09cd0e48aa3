# A36: after a purge, access could not be withdrawn

**Found by** an independent test of the operator's tools.

**Showed.** A project was moved into another, which was purged. `admin users` then failed, as did `admin grant … none` for any of its members.

**Cause.** Both looked up every project that a user has a grant on, and that one had no row.

**Fix.** They pass over such a grant, which gives nothing. So does the console.

**Test.** `a36_access_is_listed_and_withdrawn_after_a_granted_project_is_purged_inside_another`.
