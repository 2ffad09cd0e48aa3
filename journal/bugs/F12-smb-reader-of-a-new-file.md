# F12: a new file could not be saved again over SMB while it was being read

**Found by** an independent test of the gateway.

**Showed.** A viewer opened a file during its first write. Every later save got "access denied".

**Cause.** Samba's readers were known by how they read versions, so a draft's reader was taken for another program's.

**Fix.** They are known by their opener, and bypass the page cache for drafts on every kernel.

**Test.** `smb::clients::f12_*`.
