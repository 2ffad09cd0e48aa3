# F30: an SMB watcher once heard a rename as a deletion and a creation

**Found by** `smb::r15_an_smb_client_is_notified_*`, once, on a busy machine.

**Showed.** It heard `f` removed and `g` added. The next 96 runs passed.

**Cause.** Not traced.

**Fix.** None.

**Test.** That test, which is unchanged.
