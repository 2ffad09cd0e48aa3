# H19: a workstation that could not reach the leader hung

**How it showed.** With both followers in reach and the leader not, a workstation said Online, committed nothing, and its locks blocked.

**Cause.** A follower answered every command with the leader's address.

**Fix.** A follower passes commands to the leader, and gives up as soon as the leader changes or falls silent. The workstation still moves to the
leader when it can.

**Test.** `a_follower_commits_for_a_caller_that_cannot_reach_the_leader`.

**Cost.** One more hop for such a workstation. What only the leader keeps in memory does not reach it: the console shows it as silent, and it gets no
sign-in code.
