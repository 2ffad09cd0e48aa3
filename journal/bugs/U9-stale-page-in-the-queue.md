# U9: could a damaged page lose a queued save untold?

**Found by** a review, before the queue had its seal.

**Checked.** The seal covers which rows there are. `u9_*` in the workstation's journal puts each page back to an earlier, valid content, and the start notices every loss. It passed with no change.

**Left.** An older, valid page in the hub's files has not been tried.

**The hub's state, tried.** Its tables and their lists are written once, so only the file `current` has an older content. Put back, that gives a whole earlier state or an error (`state_files::u9_*`).

**Found, and left.** A page of *another* table is not always noticed. A block's checksum does not cover its file or its place, so a block of exactly the same length at the same offset is read as the right one, and gives its old rows
(`known_bug_u9_*`). That takes a disk which drops a write and shows a deleted table's page there. The library keeps a checksum of each whole table. Checking those at the start would read the whole state, would not cover a running replica,
and would stop a lone replica for rot in a block that it never reads. It was not built. The fix belongs in the library's block checksum.

## The fix, in release 2

| Option | Verdict |
|---|---|
| Seed each block's checksum with its table and offset | The right place, but it means carrying a fork of the library, and rewriting every state at the upgrade |
| Check each row's sequence number against its table's range | Tables that are written in one step all store the number 0, so it would miss those |
| **Read each table back from the disk, and compare its whole checksum** | Chosen. A table is written once, so a dropped write shows at once if the page cache is emptied first |

That is done after each write and each merge, and for every table at the start. The earlier objections stand as costs: a start reads the whole state, which is about 6 GB at ten million files, and rot in a block that nobody reads now stops a replica.
Each table is also read once more than before, on the flushing and merging threads. None of that has been timed at full size.

**Left.** A misdirected write that lands on a table after it was read back is found only at the next start.

**Test.** `u9_a_page_of_an_earlier_table_changes_no_row`, which was expected to fail before.
