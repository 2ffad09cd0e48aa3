# H24: a replica restarted after a failed sync destroyed its log

**How it showed.** The replica stopped on a failed sync, was restarted, and confirmed more saves. After the next reboot its log could not be opened.

**Cause.** The kernel keeps pages that it failed to write, and calls them clean. redb recovered from those, and built on them.

**Fix.** The log and the state are synced and dropped from the page cache before they are opened, so recovery sees the disk.

**Test.** `hub_faults::disks::a_replica_starts_from_its_disk_and_not_from_cached_pages`, which changes the disk beneath the cache.

**Cost.** A restart reads both files from disk.
