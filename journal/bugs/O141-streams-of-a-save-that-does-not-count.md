# O141: an SMB save that did not count stripped the version's streams

**Found by** an independent test of the gateway.

**Showed.** An overwrite was cut short, or conflicted. The version that stayed had lost its tags and comments for good.

**Cause.** Samba empties the file, and then removes its streams' attributes. That was queued at once against the current version.

**Fix.** What is set through a changed draft stays with it while that is being replaced, or is outdated.

**Test.** `smb::clients::o141_*`.
