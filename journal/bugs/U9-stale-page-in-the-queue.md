# U9: could a damaged page lose a queued save untold?

**Found by** a review, before the queue had its seal.

**Checked.** The seal covers which rows there are. `u9_*` in the workstation's journal puts each page back to an earlier, valid content, and the start notices every loss. It passed with no change.

**Left.** An older, valid page in the hub's files has not been tried.

**The hub's state, tried.** Its tables and their lists are written once, so only the file `current` has an older content. Put back, that gives a whole earlier state or an error (`state_files::u9_*`).

**Found, and left.** A page of *another* table is not always noticed. A block's checksum does not cover its file or its place, so a block of exactly the same length at the same offset is read as the right one, and gives its old rows
(`known_bug_u9_*`). That takes a disk which drops a write and shows a deleted table's page there. The library keeps a checksum of each whole table. Checking those at the start would read the whole state, would not cover a running replica,
and would stop a lone replica for rot in a block that it never reads. It was not built. The fix belongs in the library's block checksum.
