# A1: joining under an invited admin's name made an admin

**Seen.** A plain token's holder joined with `--name maya` while an invitation for `--user maya --admin` was open. When Maya
joined, both machines were admins.

**Cause.** An invitation made no user until it was used, and then adopted any user of that name.

**Fix.** Recording an invitation makes its user, so no applicant can take the name. A user whom a machine named is marked,
and an invitation or a join that names them is refused until an admin confirms the name or revokes the machine
(`ledger/src/apply/people.rs`). That also covers invitations of 87b3e4c.

A grant to such a user cannot be refused, since it is the ordinary way to give a plain machine a project. So `admin grant`
and `admin user` name the machines on which it applies. Users who named themselves before the upgrade cannot be told from
others, and are not marked.

**Test.** `enrolment::a1_*` in the ledger's rules.

**Cost.** One `admin user NAME --confirm` before a self-named user's second machine is invited. Row `u`.
