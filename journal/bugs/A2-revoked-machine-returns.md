# A2: a revoked machine returned with an invitation that it had made

**Seen.** A stolen admin's laptop made a ten-year token, was revoked, and joined again as an admin.

**Cause.** An invitation recorded neither its maker nor who had used it.

**Fix.** The hub records the user and machine that made each invitation (for the console, the machine that the browser was
signed in from), and the one that each machine joined with. Revoking, replacing and demoting withdraw them, and those that
would give a right back. An invitation of 87b3e4c has no maker, so the first such act withdraws it
(`ledger/src/apply/invitations.rs`).

Machines that joined before the revocation stay. Revoking them too would shut a studio out with its admin's old laptop; they
are in `admin machines`.

**Test.** `enrolment::a2_*` in the ledger's rules, and `console::honest::a2_*`.

**Cost.** Revoking one machine of a room ends the room's token. A revocation scans the invitations. Rows `i` and `j`.

**Later.** Two ways back were left. A user who lost `--all-projects` could join again, under another name, with the room's token that
their machine had used. And an invitation that a fast clock had ended was passed over, and came back when log time was turned back. Both are
now withdrawn.
