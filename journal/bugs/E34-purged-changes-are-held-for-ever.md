# E34: a change in a purged project was held for ever

**Found by** an independent test of the operator's tools.

**Showed.** Deleting the held save, as `status` advised, only queued more held changes. `sync` failed for good.

**Cause.** The hub holds every change there, and the workstation never gave one up.

**Fix.** Only a save that still shows stays, with its folders. Other changes are dropped, and a move is told of.

**Test.** `e34_a_queue_drains_once_its_saves_in_a_purged_project_are_deleted`.

**A race in the fix.** That test failed once in 130 runs on a busy machine. An answer from the hub came between the removal of a folder's last save and the
`rmdir`, so the folder had already been dropped, and `rm -r` gave ENOENT. An emptied folder now stays for five seconds, unless it is deleted (`purged::e34_*` in the drive's rules).
Keeping it until its user removed it would need no timer, but someone who had only moved their saves out would be left with a `sync` that fails.
