# W18: a folder used as a lock excluded nobody (partly fixed)

**Seen.** `mkdir job.lock` and `ln -s` succeeded on two machines at once, and both could hold `flock` on one folder.

**Cause.** Only files at lock names were decided by the hub. And Linux keeps a FUSE folder's locks to itself.

**Fix.** `mkdir` and `symlink` at a lock's name wait for the hub, and give EEXIST to the loser (`drive/src/calls/locks/names.rs`).
Removing such a folder follows the saves beside it, as a lock file's removal does.

**Test.** `lock_waits::l8_exactly_one_of_two_workstations_makes_a_folder_or_a_link_with_a_locks_name` fails on 87b3e4c.

**Left.** `flock` on a folder holds on its own workstation only. `fuse_dir_operations`, in the kernel's `fs/fuse/dir.c`, has no `flock` or `lock`,
so the mount never hears of the call, and can neither pass it on nor refuse it (`lock_waits::known_bug_w18_*`).

**Cost.** One round trip for each such `mkdir` or `symlink`.
