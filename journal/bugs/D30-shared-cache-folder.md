# D30: a second mount on one cache folder evicted the first's pins

**Seen.** A pin said ready, and was gone offline.

**Cause.** Each mount took the folder for its own, and dropped pin lists that it did not know.

**Fix.** A mount or peer locks its cache folder, and a second is refused with advice. On a file system that has no locks it
warns, and pins are still checked against the disk (T15).

**Test.** `stores::false_comfort::a_second_mount_on_one_cache_folder_is_refused`.

**Cost.** Each mount needs a folder of its own.

**Later.** The lock went with the folder if that was deleted, and a second mount could then start. A file beside the folder is
locked too. Test: `a_cache_whose_folder_has_been_deleted_*` in `cache`.
