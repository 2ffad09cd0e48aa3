# F34: two people on one gateway who took turns by share modes read old bytes

**Found by** an independent test of the gateway.

**Showed.** The next holder read the content from before the last holder's save, and its own save conflicted. Both were kept.

**Cause.** Samba frees the share mode at the close, before Ann's mount has committed and Bob's has heard. The close cannot wait for the commit (U13).

**Options.** Asking each other mount over its socket costs every open a call for each person, and one mount that hangs would stop all. A marker file for each name must be cleaned up, and outlives a crash.

**Fix.** The mounts share one file. Before Ann's `close`, `fsync` or rename returns, hers locks a byte that stands for the name, and keeps it until that change has committed. It then stamps the name with the time.
Bob's lookup and open wait for the lock, and catch up with the hub if the stamp is newer than their last catching up. Where there is nothing to wait for, that is two system calls.

A wait alone is not enough. Samba has taken the file's size before it opens, perhaps from the kernel's cache of names, and would give the new bytes the old size.
So an open that is outdated by then, or has waited for a second, gets EAGAIN. Samba takes that for a lease being broken, and tries the whole request again every second, without holding up its client's others.

**A wrong first draft** asked for each name whether its save was stuck behind a held one, which is a pass over the queue. Review caught that before it ran on a long queue. One pass now serves all names, and the mount rests ten times as long as it took.

**Test.** `gateway::f34_*`.

**Cost.** A turn can take a second more. After a minute of another's upload, the open fails as "in use", where it used to read the last version.

**Left.** All of these end in a conflict, as before.

- Samba opens a file before it checks share modes, and frees one just before it closes. An open that is under way at the very moment of the other's close can pass both checks.
- Nothing waits while the gateway is offline, for a save that is held, or for a deletion. A mount holds at most 4,096 names at once.
