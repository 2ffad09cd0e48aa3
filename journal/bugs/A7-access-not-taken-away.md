# A7: "Take access away" reported success while the person kept it

**Seen.** A mistyped name, or someone with all projects, gave "Their access has been set". The typo became a user.

**Cause.** The form reported its request, and the hub made a user for a withdrawal.

**Fix.** The hub refuses to take access from nobody. The console and `admin grant` ask afterwards what the person may still
do (`Query::Access`), and say so.

**Test.** `console::honest::a7_*`, and `enrolment::a7_*` in the ledger's rules.
`access::taking_access_away_says_what_is_left…` now expects an error for an unknown name, where it expected a note.

**Cost.** `admin grant NAME PROJECT none` fails for an unknown name.
