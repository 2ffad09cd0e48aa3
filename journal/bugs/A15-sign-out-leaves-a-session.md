# A15: signing out left an earlier sign-in alive

**Seen.** After two sign-ins in one browser and a sign-out, the first cookie still worked.

**Cause.** The second cookie displaced the first, whose session nobody could then end.

**Fix.** A sign-in ends the session whose cookie it displaces.

**Test.** `console::honest::a15_*`.

**Cost.** None.
