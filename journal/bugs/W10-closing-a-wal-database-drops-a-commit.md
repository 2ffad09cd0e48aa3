# W10: closing a WAL database deleted a colleague's transaction

**Seen.** Two workstations had one database open in WAL mode. One closed it, and its unlink of the log removed the other's commit.

**Cause.** A log is written under a shared lock, and coordinated through `-shm`, which each machine has for itself.

**Fix.** A connection that can write, to a database whose header says WAL, takes the hub's exclusive lock, so a second workstation
gets "database is locked" at once. The log stays on its workstation, and each sync of it saves the database with its commits applied
(see W9). Unsynced commits are saved within a second, and at a close or a kill. Offline or after a lapse, two whole databases conflict.

**Tests.** `databases::s17_a_second_workstation_is_locked_out_…` and `s17_logged_commits_made_offline_…` fail on 87b3e4c.

**Cost.** An idle read-write connection keeps other workstations out, readers too. Each synced commit records every page in the log again,
by reference. An encrypted header hides the mode, and then only the base check keeps two machines apart.
