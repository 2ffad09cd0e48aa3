# H37: damage to a lone replica's last commit undid it in silence

**How it showed.** Of 70 random faults in a killed replica's files, nine let it start with a commit missing. All were in the log's last commit, or its header's slot for that.

**Cause.** redb cannot tell a damaged last commit from a torn one, and falls back to the one before, unless it was synced in two phases.

**Fix.** A lone voter syncs its log in two phases, so it stops and says that it is damaged. With other voters, the restart rule brings the commit back.

**Test.** `replica::tests::damage::h37_*`.

**Cost.** A second sync for each of a lone replica's commits.
