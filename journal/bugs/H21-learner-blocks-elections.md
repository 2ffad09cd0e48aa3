# H21: a learner with the longest log blocked every election

**How it showed.** After a power cut that destroyed the leader, no leader was ever elected if a learner held an entry that no voter had.

**Cause.** A restarted replica supports no candidate whose log is shorter than any that it heard of, and it counted learners, which cannot stand.

**Fix.** Only voters' logs raise that floor. The rule never required an answer from anyone else, so its safety cannot rest on one.

**Test.** `a_learners_longer_log_does_not_bar_every_voter_from_election`; `tests/restart_model.rs` checks the rule as changed.

**Cost.** None.
