# U9: could a damaged page lose a queued save untold?

**Found by** a review, before the queue had its seal.

**Checked.** The seal covers which rows there are. `u9_*` in the workstation's journal puts each page back to an earlier, valid content, and the start notices every loss. It passed with no change.

**Left.** An older, valid page in the hub's files has not been tried.
