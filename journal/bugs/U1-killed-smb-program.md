# U1: half a save by a killed program became the version untold

**Found by** a review of the documented limits.

**Showed.** An editor on a client was killed in mid-save. The client closed the file, and the half was the version.

**Cause.** That `close` is the same as any other.

**Fix.** Its person is told if a replacement has fewer bytes written than its size, or is shorter than the last save and ends at a multiple of 4 KiB, or is a quarter shorter than a last save of over 4 KiB (`looks_cut_short`).

**Test.** `smb::clients::u1_*`.

**Cost.** A save that is meant to be sparse or much shorter gets the notice too.

**Left.** The half is still the version, since a client that was told "saved" must read it back. A half with none of those signs is not told.

Plain Samba on a local folder keeps the half too, with no notice and no earlier version. So this is a limit: `smb::limits::limit_u1_*` runs both.
