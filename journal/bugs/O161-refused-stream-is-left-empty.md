# O161: a stream whose replacement is refused is left empty

**Found by** an independent test of the gateway.

**Showed.** Replacing a named stream with 64 KiB or more fails, and the old stream has gone.

**Cause.** Samba empties the attribute at the open, and attributes have no history.

**Fix, in part.** The mount remembers what Samba has emptied, and puts it back if it refuses the first write itself, as when a file's streams would pass 128 KiB.

**Test.** `smb::clients::o161_*`, which failed before.

**Left.** Samba refuses a stream of 64 KiB or more itself, and Linux would refuse an attribute that large without asking the mount. So the mount sees only an emptying, just like a deliberate one. Plain Samba on a local folder does the same, as `smb::limits::limit_o161_*` shows, so that is a limit.
Nothing is put back after a later write of the same replacement is refused, or while the disk is too full for any change.
