# O161: a stream whose replacement is refused is left empty

**Found by** an independent test of the gateway.

**Showed.** Replacing a named stream with 64 KiB or more fails, and the old stream has gone.

**Cause.** Samba empties the attribute at the open, and attributes have no history.

**Open.** `strace` shows that Samba refuses the write with no call that sets the attribute, so the mount sees only an emptying. No fix was tried in code. `smb::clients::known_bug_o161_*` shows it.
