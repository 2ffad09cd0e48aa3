# F20: an SMB rename to a name of 254 bytes failed, and happened

**Found by** an independent test of the gateway.

**Showed.** The file moved and its resource fork stayed. A file with such a name could not be deleted.

**Cause.** Samba's `._NAME` passes 255 bytes.

**Fix.** Looking that up finds nothing, in place of an error. Such a rename of a file that has a fork is refused before it moves.

**Test.** `smb::clients::f20_*`.
