# H41: after a restore, a scope can be reserved twice (open)

**How it shows.** A reservation is granted after the last backup, and the hub is restored. Its holder, and every workstation that heard of it, is away. A colleague is granted the scope.
Both show it as theirs until the first returns, and is told. Its saves are then held or are conflicts; none is overwritten.

**Cause.** Nothing that the hub can reach has a record of the grant.

**Not built.** There are two ways, and neither was tried.
- Grant nothing after a restore until every workstation is back. One laptop in a drawer would stop all reservations for their longest term.
- Put each grant in the bucket before answering. No reservation could then be made while the stores are down.

**Test.** `restored_faults::reservations::known_bug_h41_*`.
