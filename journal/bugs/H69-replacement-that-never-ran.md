# H69: a replacement that had joined and never run upset a recovery

**Found by.** An independent tester of operations.

**Seen.** It outlasted a restore or an override, so two replicas had one name. If it had joined under another name, `hub restore` failed.

**Cause.** Both went by Raft's seats, and such a replica has none yet, though it has taken its predecessor's name away.

**Fix.** They go by the ledger's members.

**Test.** `backup::gone_back::h69_*`, which was seen to fail.
