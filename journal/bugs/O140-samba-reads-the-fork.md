# O140: Samba's own read of a resource fork counted as a load

**Found by** an independent test of the gateway.

**Showed.** A stale save of a fork of 20 KB replaced a colleague's, with no conflict or notice.

**Cause.** `strace` shows that Samba reads `._NAME` from its first byte, up to 64 KiB, whenever it looks at the file. A client's reads start after the header of 82 bytes.

**Fix.** Samba's reads of such a file from its first byte count for nothing (`Load::as_programs`).

**Test.** `smb::clients::o140_*`.

**Cost.** A client that opens `._NAME` by that name does not load it by its first read.

**Left at first.** A fork was judged apart from its file. If a colleague changed only the data, a stale save's data conflicted and its fork committed.

**Second fix.** A client's save of `._NAME` carries the version of `NAME` that the client had (`data_seen`), and waits in the queue behind earlier changes to `NAME`. The hub makes it a side if that version is outdated, or is a side itself.
So it works in either order, and offline. The removal of a fork carries it too, while the client has the file open to write. A new fork is only a side, as a late creation is.

**Rejected, on paper.** The hub could take a fork back when its data conflicts. But one gateway mount can serve two people, so it cannot tell whose fork that is, and a new fork has no version to go back to.
A check on the workstation alone misses a colleague's save that it has not heard of.

**Test.** `clients::o140_*` in the drive's rules, for every style of save, and `smb::clients::o140_a_stale_*` with Samba.

**Cost.** A client that changes only the fork conflicts there if a colleague has changed the data since it read that.

**Left.** A fork that commits before the colleague's save stays, though its data arrives later and conflicts. That is the history of a client who saved only the fork.
A fork that is renamed to a name that had none, after it has been sent under its first name, is a plain move.

## A fork and its data are one save

**Found by** an independent test of release 1. A lost connection left half of a fork as the version, or the last save without its fork. An outdated save that began by deleting or renaming the file took the fork from the colleague's version.

**Cause.** Samba empties a fork by cutting it to its header, which was no replacement. And the fork's first step went to the hub by itself, though the data's was taken back.

**Fix.** That cut is a replacement. When a client refills a name, its fork's deletion or rename is taken back too, and becomes a deletion that belongs to this save.
While the data is being replaced, changes to the fork stay in the queue. They then follow the data's save and share its fate, or are taken back if it never comes (`drive/src/calls/forks.rs`).

**Tests.** `clients::o140_*` in `drive`.

**Cost.** A fork shows elsewhere only once its data has been saved.

**After a restart** (Z131, found by a tester) the held fork was sent, while its data was kept as unfinished. That it waits is now in its row of the queue, and a start goes on holding it (`clients::z131_*`).

**Left.** A fork that is closed before its data is opened is a save by itself. Holding every fork for two seconds was rejected on paper: the fork that ends one whole save would be taken back with the next, if that was cut short.
So is any fork with `--wait-for-hub`, where its `close` promises a commit, and would wait for ever. A fork that is emptied in one open and filled in the next is an empty version in between.

## A named stream outlasts a lost client

**Showed.** A client opened a stream to replace it and dropped off. The stream was empty, and attributes have no history.

**Cause.** Samba empties the attribute at the open, and a stream's close never reaches the mount.

**Fix.** The mount watches Samba until the stream is written or the file is no longer open. If Samba then leaves the share without having answered a close, the old value is put back and the person is told.

**Test.** `smb::clients::o140_a_stream_*`.

**Left.** The stream shows as empty meanwhile. It stays so if the mount stops then, if it may not inspect Samba's connections, or if other answers pass for that of the close. A stream that is cut off between two writes keeps the first.
