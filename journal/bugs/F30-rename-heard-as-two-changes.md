# F30: an SMB watcher once heard a rename as a deletion and a creation

**Found by** `smb::r15_an_smb_client_is_notified_*`, once, on a busy machine.

**Showed.** It heard `f` removed and `g` added. The next 96 runs passed.

**Cause.** Linux queues a rename's two events one after the other. Samba (`inotify_handler` in `notify_inotify.c`) pairs them only if one read brings both, and otherwise tells a removal and an addition.
On a local disk of a busy machine, a reader got 16 of 3,000 renames in two reads. In the failed run `g` was not heard as written, as a file that the mount tells as made is. So the mount had told a rename.

**Fix.** None in the product. The test demanded more than Samba gives on any disk.

**Test.** That test now also accepts the split pair, provided that no write follows it.
