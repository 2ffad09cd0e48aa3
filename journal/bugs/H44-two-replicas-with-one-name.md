# H44: a replacement that never took over could not be called off

**How it showed.** While a replica and its replacement shared a name, `admin revoke NAME` took the older, which was the working voter. With the newcomer revoked by its id,
`invite --replace` said that no replica had that name, so the old one could never be replaced.

**Cause.** The command guessed. A replica gave its name up when its replacement joined, and never got it back.

**Fix.** The command refuses a shared name, and lists both ids with their addresses. Revoking a replacement gives the name back.

**Test.** `hub_faults::a_name_that_a_replica_shares_*`.

**Cost.** A script that revokes a replica by name in mid-replacement must give its id.
