# D26: a queue of empty files left the disk full

**Seen.** On a 40 MiB disk, saves and `rm` still got ENOSPC long after the hub had returned.

**Cause.** A change takes more room once committed than in the queue. Room was kept for that by counting saves with bytes, so
empty files, folders and symlinks took it all.

**Fix.** Every queued change counts, and new folders and symlinks are refused when new files are.

**Test.** `queue_faults::s14_a_queue_of_empty_files_or_folders_*`.

**Cost.** A small disk takes fewer of them offline.
