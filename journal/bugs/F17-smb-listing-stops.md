# F17: an SMB listing ends at a name that is not UTF-8

**Seen.** An independent test of the gateway got none of the 20 frames after it, and no error. The cause is not traced.

**Open.** It has no fix and no test yet.
