# D43: good bytes were dropped for a copy that had rotted

**Found by.** The author of the fix for D2, as its limit.

**Seen.** Objects in S3 were spoilt, under the same length and ETag. Saving the file again sent nothing, and its author and holders let go.
Over a folder the same happened while the page cache still had the good bytes.

**Cause.** Over S3 an offer was answered from a lookup. Over a folder it was read, but not from the disk. Nor was `admin verify`.

**Fix.** An offer says how long its sender has kept the block. The store answers that it has it only if it has written or hashed its own copy
since then, and within a minute. Otherwise it reads it, past the page cache. One that cannot be read is sent again.

**Not chosen.** Reading at every offer would read each render back three times, once for each holder.

**Test.** `stores::rot::*`. Both were seen to fail.

**Cost.** Saving content that S3 already has reads it once, from the bucket to the store. Nothing more crosses an uplink. It caused D47 and D49.

**Limit.** A receipt still reads no block that the save only inherits. Nobody has staged those, so nothing is dropped on its word. After a LAN-first
commit over rot, `sync --archived` can return before the holders have mended it. They keep their copies until they have.
