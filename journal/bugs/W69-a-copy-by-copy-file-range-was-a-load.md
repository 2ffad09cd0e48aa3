# W69: a safety copy by `copy_file_range` let a stale save win

**Seen.** An editor had loaded `f`, and Bob saved it. The editor copied `f` to `backup/f` with `copy_file_range`, as Rust and Node do, and saved what it had. That committed, and nobody was told. It was in 87b3e4c too.

**Found by.** An independent tester of real programs.

**Cause.** The mount counted the call as a read, though it puts nothing in its program's memory.

**Fix.** It counts for nothing if its own process is behind someone else's version. For a process with no older base, such as `cp`, it is still a load, so `cp f g`, an edit and `mv g f` commit (C26).

**Test.** `loading::w69_*`, which was seen to fail.

**Cost.** As for `sendfile` (W46): one long-lived program that had an older version, copies the new one, and later copies that back, conflicts. Its calls at `f` are those of the stale save.
