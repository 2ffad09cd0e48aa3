# F34: two people on one gateway who take turns by share modes read old bytes (open)

**Found by** an independent test of the gateway.

**Showed.** The next holder reads the content from before the last holder's save, and its own save conflicts. Both are kept.

**Cause.** Samba frees the share mode at the close, before Ann's mount has committed and Bob's has heard.

**Open.** No fix was tried in code. The close cannot wait for the commit (U13), so Bob's open must wait for Ann's mount, and the two have no way to ask each other.

**Test.** `gateway::known_bug_f34_*`.
