# A37: a revoked gateway went on serving

**Found by** an independent test of the clients.

**Showed.** It read new files and committed, as each of its people.

**Cause.** Each person has a workstation, which the hub did not tie to the gateway.

**Fix.** Each names its gateway when it is added, and whenever the gateway starts. Revoking the gateway revokes them.

**Test.** `a37_revoking_a_gateway_revokes_its_people_even_while_it_is_off`.

**Left.** A gateway that has only run an earlier release has named nobody. Revoke each of its people too.
