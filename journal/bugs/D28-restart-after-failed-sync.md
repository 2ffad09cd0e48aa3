# D28: a mount restarted after a failed sync confirmed a save that was not on its disk

**Seen.** A draft was recovered from pages that the kernel had failed to write. An append to it was confirmed, and a clean
reboot lost the file.

**Cause.** The kernel calls such pages clean, and the new process trusted them.

**Fix.** A start syncs every file of the queue and of staging, and drops its cached pages (`rushes_disk::read_afresh`). That
alone was not enough: ext4 then answered EIO for the failed range, so the recovered file could not be read. A failed sync now
leaves a mark, after which recovery reads each draft and makes holes of what is unreadable. A `close` also waits for any sync
that overlapped its own, since only one of them hears of a failure.

**Test.** `queue_faults::a_mount_restarted_after_a_failed_sync_*`.

**Cost.** After a restart, queued saves are read from the disk and not from memory. The unconfirmed bytes read as zeros.
