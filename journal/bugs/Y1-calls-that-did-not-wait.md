# Y1: calls that confirmed a change without waiting for the hub

**Found by** independent tests of release 1.

**Showed.** On an ephemeral node whose hub was stopped, SQLite's COMMIT, `sync FILE`, `rm DONE && sync .`, `mknod`, `rmdir` and two kinds of `close` succeeded. The work went with the node's disk.
A rename to another project did not wait for other nodes to see it.

**Cause and fix.** [Each request now waits in one place](../waiting-in-one-place.md). Besides, a waiting machine counts all of a closing program's descriptors, and saves a new empty file even if it cannot judge the `close`.

**Test.** `ephemeral::y1_w120_*`.

**Left.** A shell does not look at the error of a `close`, and an exit cannot. In an outage of over 30 s such a task still exits 0, so a script must end with `sync FILE`.

## A `close` that nobody would hear

**Fix.** Such a `close` waits out any outage or hold, as a write-back does (`mount/src/volume/unheard.rs`). It is that of an exit with status 0, of an `execve`, or of any call but `close` itself, such as `dup2`.
A process that only inherited the file does not count, or every child of a farm's agent would wait. An ephemeral node first fetches what the save needs, through the outage too, since it saves nothing without that.

**A shell's own `close`** waited too at first. Then `echo x > f && sync f` never ended in an outage, where the independent test of this very bug wants it to fail. So a shell gets EIO as before, and an ephemeral node refuses its opens to write once the 30 seconds are over.
Sending the shell a signal would end the script, but also a farm's agent that is one.

**Rejected.** Having every `close` wait would be simpler, but a program that can hear EIO is promised it after 30 seconds (K2). Killing the task would need a signal that Linux drops once an exit has begun.

**Test.** `ephemeral::y1_a_close_whose_*`, which failed before.

**Cost.** Up to three looks at `/proc` for each `close` of a writer, on machines that wait. An exit that waits cannot be killed, and ends only with the outage or the mount.

**Left.** A shell's output to a file that it opened earlier in the outage, or before it (`known_bug_y1_*`). A program that calls `close` and ignores its error. A save that the hub refuses outright has no later chance, so only `sync FILE` tells a script of that.

## What a tester then found

| Id | Showed | Fix | Test |
|---|---|---|---|
| Z100 | A restart or a crash made a waiting unlock succeed, since the request came again and found nothing to do | A resent unlock vouches for its file, and one through a lost handle fails | `ephemeral::z100_*` |
| Z163 | A crash ended an exit's wait | The `close` of a lost handle waits for its file's queued saves. A stop of the mount still ends the wait, and `mount` then exits 1 | `ephemeral::z163_*` |
| Z101 | `command > f && sync f` succeeded with `f` old, after the command had met an EIO on the drive (E36) | The drive remembers the version that such a replacement left, and `fsync` fails while the name shows it | `failed_reads::z101_*` |
| None | `fsync` succeeded while the file's move to a backup's name, or its folder's rename, was queued | It vouches for those too | `vouching::y1_*` |
| Z105 | With `all`, a rewound listing and `stat .` gave old answers | Both wait for news, and the kernel keeps no folder's attributes there but the root's | `waiting_for_hub::z105_*` |

Each test failed before its fix. Z105 costs a request for each `stat` of a folder.
