# U4: a preview over SMB silenced the notice of a stale save

**Found by** a review of the documented limits.

**Showed.** Ann had a file open, and Bob saved it. Her file browser read his version whole. Her stale save replaced it, and he was not told.

**Cause.** All of a machine's programs are one client, so the preview was proof of a load.

**Fix.** A client's read is no proof for a replacement if that client, or its person, has had an older version.

**Test.** `smb::clients::u4_*`.

**Cost.** A true reload makes the same calls. So when two people take turns at replacing a file over SMB, each is told of the other's first save.

**Left.** The stale save still becomes the version. A conflict would stop every turn.
