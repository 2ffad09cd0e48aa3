# O162: a file that was deleted over SMB came back without its streams

**Found by** an independent test of the gateway.

**Showed.** `rushes restore` brought back the bytes, and no stream, Finder information or resource fork. A colleague's edit that outlived the deletion lost its streams too.

**Cause.** Samba removes each stream's attribute, then `._NAME`, then the file. Each step committed.

**Fix.** A stream's removal by Samba stays in the queue until Samba has answered its client, and a deletion takes it back. If Samba or the mount ends first, or no answer comes in ten seconds, the streams stay and their person is told.
Restoring one file, from the trash or to a time, also restores its fork.

A first fix waited two seconds instead, so a `rushes sync`, a crash or a stall between Samba's steps still sent the removals.

**Test.** `smb::clients::o162_*`, which failed before.

**Cost.** `--wait-for-hub` does not wait for a stream's removal. A stream that was to be deleted at its close stays, with that notice, if its client is lost. A deletion that is interrupted after the fork's step leaves `._NAME` in the trash.

**Left at first.** A mount that may not inspect Samba waited two seconds, and a longer stall sent the removals. It now [refuses that Samba](F11-smb-reader-gets-another-size.md), and the wait is deleted.
If Samba has no client to answer, the streams stay.
