# A26: a revoked machine's browser was served for a moment longer

**Seen.** Four of eight browsers got a page just after `rushes admin revoke` had returned. A form would have been taken too.

**Cause.** The console went by its roster, which comes with the next pulse, and then acted as the user.

**Fix.** Every request that uses the hub first asks it whether the machine is revoked (`console/src/sessions.rs`).

**Test.** `console::a_person_sees_and_does_only_*` no longer waits for the session to end. It loses the race too seldom to fail reliably without the fix.
A script that asks at once after each of eight revocations was refused all eight times with it.

**Cost.** Each page reads the list of machines.
