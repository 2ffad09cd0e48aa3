# H99: lock files have several holders once the bucket has been away for 30 s

**Open.** Making a lock file is a commit, so it waits for the bucket, and after 30 s is local. On a very busy disk a store's plain
restart took 42 s, probably in the `syncfs` at its start. With the store killed for as long, four machines held one lock file, which then stayed in conflict.

Refusing the lock file instead would stop git, whose `index.lock` is one, for as long as the bucket is away. Not tried: a lease on the name, which skips the gate as `flock` does.
