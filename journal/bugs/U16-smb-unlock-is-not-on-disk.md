# U16: an SMB unlock returned before its save was on the disk

**Cause.** Samba's unlock of a file that it is replacing [waits for its answer](W76-lost-clients-lock-saves-its-half.md) before it saves, and that answer comes only after the unlock has returned.
A crash in between left a save that its client had seen succeed as unfinished, and a power cut could take its bytes.

**Options.** A provisional save, as at a `close`, makes readers wait or see the half, and Samba's own `fstat` is such a reader.
Syncing the draft alone keeps the bytes, but mixed with later writes, and only in history.

**Fix.** The unlock takes a snapshot, records it as *prepared*, and syncs. That is the row which a SQLite commit over two disks uses: nobody reads it, and the next save drops it.
A start that finds one has no evidence of the answer, so it is a conflict.

**Test.** `smb::clients::u16_*`. Before, the file had no conflict.

**Cost.** One more snapshot and sync for each unlock in a replacement. A crash between a lost client's unlock and its close makes its half a side.
