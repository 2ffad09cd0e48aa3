# U34: stale saves through one `.smbdelete` name also conflict there

**Found by** an independent test of the gateway.

**Showed.** Three stale saves make four conflicts.

**Open.** Making `.smbdelete*` a temporary name was tried, and left four. The cause is not traced. `smb::clients::known_bug_u34_*` shows it.
