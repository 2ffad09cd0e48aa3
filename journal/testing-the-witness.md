# Testing the witness from outside

Two workstations in two offices took turns at `flock`, `fcntl`, a lock file and SQLite, and synced new files, while real
replicas and stores failed. A guard outside the drive noticed two holders. Each case ran once or twice, on a loaded machine.

## What broke

| Fault | Cause | Fix |
|---|---|---|
| Every replica restarts under load with the bucket away. Workstations stay offline, so locks have two holders throughout | The bookmark is noted 100 ms late, and each feed waited for a position that the hub had shown and forgotten | In a stall, a client's position from an earlier term proves that it was shown. Flushes and backups still end at a segment |
| An old replica confirms changes after a restore from a bucket that went back | It appended before it looked, and then took its own segment for the log's end | It looks first, and again whenever it has lost touch with the bucket |
| A replica that was revoked with the bucket away is waited for after a restart | Only the state file said that a change of voters was committed, and that waits for the bucket | The log's header says so too |

Syncing the bookmark before each answer would also mend the first, at a second round of Raft for every commit. It was not built.
A member that guessed a position's hash could have an entry shown early, though only one that Raft had committed.
An append that is in flight as the bucket is exchanged can still leave a stray segment.

## What held

- A store away for 50 s, alone or with the leader, and four failovers with the store paused, over MinIO.
- `override --lost` and `--alone`, returning replicas, drills, the last store replaced or moved, and everything lost but the bucket.
- Restores and an override killed just after their append, and three restores at once, of which one won.
- An older or empty bucket under a living hub, with `--new-bucket`.
- 10,000 segments after the newest backup, on a folder and on MinIO, and an old disk from before a chapter that was marked gone.
- Upgrading a running 01544c6b and restoring at once, overriding its disk, and going back to it after a refused upgrade.

In an outage, 9,000 locks added 42 MiB to the hub's memory. The bounds were not reached.
