# F35: offline, SMB said that an existing file's path did not exist

**Found by** an independent test of the gateway.

**Showed.** A file below an unvisited folder got `OBJECT_PATH_NOT_FOUND`, so a mirror would take it for deleted.

**Cause.** The mount answered `EIO`. When Samba cannot open a file's folder, it reports every error but `ACCESS_DENIED` as a missing path, as its source says.

**Fix.** Samba's lookups get `EACCES` in place of `EIO`.

**Test.** `smb::clients::f35_*`.

**Cost.** A name directly in such a folder now gets "access denied" too, where it got a device error.
