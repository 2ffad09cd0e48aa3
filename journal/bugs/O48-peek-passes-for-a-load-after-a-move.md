# O48: a first peek passed for a load once the file had left its name

**Seen.** In `calls` 100379304, and by trying every short sequence of steps. Ann peeked at Bob's file, which she had never known, and
replaced it. He was not told if she had renamed it first, or if her save emptied the name slowly. Without the peek, he was.

Her having found the name missing was also forgotten, if she renamed his file over another and then appended to it.

**Cause.** Only a save over a present file asked how much had been read. A move gave every base its full extent. A user's miss went
along with a rename, and nothing put that user behind.

**Fix.** A refill on a peeked version counts as unread. A move keeps how much was read. A miss that goes along with a copy is behind.

**Test.** `unloaded::o48_*` and `sequences::o48_*`. The second tries over 5,000 sequences, and its twin shows that none of them gives
a conflict or a notice after a load.

**Not a fault.** A file that Ann never knew becomes her save when she renames it over one of hers. She may then replace it without a
word, as she might have deleted it (C6, C25).
