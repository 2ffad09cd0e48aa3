# H99: lock files had several holders once the bucket had been away for 30 s

**How it showed.** Making a lock file is a commit, so it waited for the bucket, and after 30 s was local. On a very busy disk a store's plain
restart took 42 s. With the store killed for as long, four machines held one lock file, which then stayed in conflict.

**Fix.** After that wait a lease on the name stands in for the commit, and skips the bucket as `flock` does. The plain version of that still had five ways to go wrong:

| Way | Rule |
|---|---|
| A claim reached Raft just before the bucket went, and nobody has been shown it | The lease is refused if a colleague's file has the name in the applied state |
| The holder removes the lock, and a colleague takes it without the saves made under it | The lease lasts until the hub has every change at the name, and the folder's saves |
| The bucket returns, and a waiter's claim arrives before the holder's | The hub holds a claim while a rival has the lease |
| The loser's claim is still on its way, and later makes a lock that nobody removes | Refusing the lease records that claim as refused |
| Both machines have just made the folder, so it has two ids | The lease is on a path from the nearest folder that the hub has. Rivals are looked for from every folder above |

The lease is in the journal, so a mount that restarts renews it. A store now syncs only its bucket's folders at a start. It called `syncfs`, which waits for every program's writes to that disk.
That this was the 42 s was not confirmed.

**Rejected.** Refusing the lock file would stop git, whose `index.lock` is one. Taking the lease before every claim would add a Raft round to each lock file on an ordinary day.

**Tests.** `locks::stalled::h99_*` among the drive's, and a race in `witness::with_every_store_away_*`.

**Costs.** A lock file passes to nobody else until the bucket is back. Each `mkdir` reads one row at the hub for each folder above it.

**Later.** A holder that was cut off for 20 s lost the lease, and a colleague got the name. A committed lock file does not lapse, so the lease now binds until the file's making has a verdict.
It ends sooner at its release, which is now kept on the disk until it is answered, and it binds only while its holder is enrolled and may write there. Tests: `h99_a_lock_file_keeps_*` and the two after it.

**Cost.** If the holder leaves before the bucket is back, colleagues get EEXIST for a file that they cannot delete. Any editor frees it with `rushes admin break PATH`, once the holder has been silent for 20 s.

**Left.** Lock files that are made offline are local.
