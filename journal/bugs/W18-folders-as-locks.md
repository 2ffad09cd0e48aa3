# W18: a folder used as a lock excluded nobody (partly fixed)

**Seen.** `mkdir job.lock` and `ln -s` succeeded on two machines at once, and both could hold `flock` on one folder.

**Cause.** Only files at lock names were decided by the hub. And Linux keeps a FUSE folder's locks to itself.

**Fix.** `mkdir` and `symlink` at a lock's name wait for the hub, and give EEXIST to the loser (`drive/src/calls/locks/names.rs`).
Removing such a folder follows the saves beside it, as a lock file's removal does.

**Test.** `lock_waits::l8_exactly_one_of_two_workstations_makes_a_folder_or_a_link_with_a_locks_name` fails on 87b3e4c.

**Left, with no fix** (`lock_waits::limit_w18_*`). `flock` on a folder holds on its own workstation only. The system call, in `fs/locks.c`,
asks a file system only if the open file has an `flock` operation, and otherwise locks within the kernel. `fuse_init_dir`, in `fs/fuse/dir.c`,
gives every folder `fuse_dir_operations`, which has neither `flock` nor `lock`, whatever the mount asked for. These ways round were considered:

| Idea | Why it fails |
|---|---|
| Decide at `opendir` | It is the last request before the lock, and is the same for `ls`. Every listing would lock its folder, or be refused |
| Watch `/proc/locks`, and take the hub's lock afterwards | The program has been told yes by then |
| Have the mount `flock` the folder itself while a colleague does | Two machines that lock within one round trip still both succeed |
| Hold the kernel's lock on every open folder, and give it up for a waiter | `LOCK_NB` leaves no waiter, so it would always fail, also on one machine |
| A security module or seccomp filter | It needs root or the program's consent, and is no part of a file system |

**Cost.** One round trip for each such `mkdir` or `symlink`.

**Challenged again,** by a model that did not write the argument. Could `opendir` be refused to a program that will lock? Nothing in the request says so, and going by the name `flock` would miss every library call. The lock protects no content: saves made under it are still judged by their bases, and conflict. It holds.

**Now a limit.** `lock_waits::limit_w18_*` takes the lock while the mount is frozen, so the mount is never asked, and shows that clashing saves under it conflict.

**A notice, in release 2.** When a folder has stayed open for a second or two, the mount reads `/proc/locks` once, and tells its user if that folder is locked
(`lock_waits::w18_*`). A shorter lock, or one that is taken later, is missed. Reading it all the time would hold up every lock on a machine that has many.
