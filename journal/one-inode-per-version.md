# One kernel inode for each open version

## The problem

A program that has a file open or mapped must keep its bytes and size when a colleague saves it.
The kernel keeps one size and one page cache for an inode. A prototype showed that with one inode
for a file, invalidation gives old handles the new bytes or SIGBUS, a new generation gives them EIO,
and direct I/O still gives them the new size. Only separate inodes kept all three right.

That leaves three questions: how an open reaches the right inode, how `st_ino` stays the same, and
what a local writer gets.

## Reaching the right inode

Names are cached, and dropped by a notification when the hub's news arrives. An open that comes
first is refused with ESTALE, and the kernel looks the path up again, but only once. In the
prototype, refusing every superseded inode let 1,128 of 26,836 opens fail under constant saves;
accepting the second attempt let none. So the second lookup sets its inode aside for that thread.

The prototype remembered this by file. That is not enough: after a rename-over, the second lookup
finds a different file. It is remembered by thread alone, and the inode keeps its bytes meanwhile.

That still failed with six programs saving and opening one file at once: 17 opens in four seconds. A
writer cannot be given kept bytes, and its file could be replaced between that lookup and the open. So
a writer's file is now opened in the lookup, and only truncated in the open. That left 14, from a
wrong guess that a lookup which finds nothing ends the retry: the kernel drops its cached name and
looks once more. With both, ten runs of the test had none.

## `st_ino`

fuser sends one number as both the kernel's handle for an inode and `st_ino`. Patching it takes three
lines, but means a fork. Unpatched, a lookup can forbid caching its attributes, and the `GETATTR`
that follows can give the stable number. Doing that for every file would cost a request for each
entry of `ls -l`. So a file's first inode has its `st_ino` as its handle, and only a second open
version pays.

## Writers

A writer needs an inode that no reader shares.

- **Refuse every open for writing, and hand out a fresh inode.** The retry looks up every folder of
  the path again, file watches stay behind on the old inode, and reopening `/proc/self/fd/N`, which
  has no lookup to retry, can never succeed. Samba opens every file that way.
- **Let the writer take over the inode when nobody has it open,** and refuse only otherwise. When it
  closes, the inode goes on as that of the version that it made. Chosen.

## Locks

The kernel's own lock tables are per inode, so it would grant a second exclusive lock after every
save. The mount keeps the POSIX table itself, by file.

## A trap in `/proc`

A killed writer's last flush looks like a clean close; only `/proc/PID/stat` tells them apart. But
that file waits for a lock that `execve` holds while it closes descriptors, and so while it waits
for our answer. `/proc/PID/status` takes no such lock, and has no `VmSize` once a process is
exiting, so it is read first.
