# T44: the console refused a sign-in just after its replica had started

**Found by.** The author of the fixes for T39 to T41, who did not record how.

**Seen.** A good code was answered with "Try again soon".

**Cause.** A replica that has just started serves its console before its own client of the hub has attached.

**Fix.** A sign-in waits up to five seconds for that link (`console/src/pages/sign_in.rs`).

**Test.** None of its own. `console::people::a_used_code_works_at_no_other_replica_*` signs in just after a restart, and can meet the gap only by chance.

**Cost.** While the hub is out of reach, a sign-in takes five seconds to say so.
