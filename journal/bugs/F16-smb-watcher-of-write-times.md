# F16: an SMB watcher of write times heard nothing of a colleague's save

**Found by** an independent test of the gateway.

**Showed.** A client that watched a folder for write times, and not for attributes, was never notified.

**Cause.** Samba listens for a new write time by `IN_ATTRIB` alone, which a save's echo did not raise.

**Fix.** In a folder that Samba watches, the echo also sets the file's times.

**Test.** `smb::clients::f16_*`.
