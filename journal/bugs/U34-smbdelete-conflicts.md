# U34: stale saves through one `.smbdelete` name also conflicted there

**Found by** an independent test of the gateway.

**Showed.** Each file had its conflict, and that name had one more.

**Cause.** The old content was sent under that name, as for a lasting file.

**Fix.** `.smbdelete*` is a temporary name.

**Test.** `smb::clients::u34_*`.
