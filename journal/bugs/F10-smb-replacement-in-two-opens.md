# F10: an SMB replacement in two opens published an empty file, and then a half

**Found by** an independent test of the gateway.

**Showed.** A client deleted a file, created it, closed it, and opened it again to write. Colleagues read an empty file. A lost connection left the half. A stale save was refused half way.

**Cause.** The first `close` was sent as a save, so the second open replaced nothing.

**Fix.** The release of a client's bare emptying waits two seconds. An open to write by that client takes its writer over (`mount/src/volume/resuming.rs`).

On a busy machine the test then failed. A lookup that was already waiting for Samba's answer missed the end of that doubt, and sat out the two seconds. `Drive::is_met` now sees it.

**Test.** `smb::clients::f10_*`.

**Cost.** A file that is emptied on purpose over SMB shows so elsewhere two seconds later.
