# O162: a file that was deleted over SMB came back without its streams

**Found by** an independent test of the gateway.

**Showed.** `rushes restore` brought back the bytes, and no stream, Finder information or resource fork. A colleague's edit that outlived the deletion lost its streams too.

**Cause.** Samba removes each stream's attribute, then `._NAME`, then the file. Each step committed.

**Fix.** A stream's removal waits two seconds in the queue, and the deletion takes it back. Restoring a file from the trash also restores a fork that was deleted with it.

**Test.** `smb::clients::o162_*`.

**Cost.** `--wait-for-hub` does not wait for a stream's removal.

**Left.** A `rushes sync`, a crash, or a stall of two seconds between Samba's steps still sends the removals. `restore --at` of one file leaves its fork.
