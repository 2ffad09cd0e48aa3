# E17: the collector needed room on the full disk

**Found by** an independent test of retention and purging.

**Showed.** With the bucket in the store's data folder and over about 25,000 blocks, every round ended with "No space left on device".

**Cause.** Every sorted run of 512 KiB went to that disk.

**Fix.** A run stays in memory unless the disk has room beyond what the log needs. The share that blocks leave free ([E16](E16-commits-use-up-the-reserve.md)) gives a large bucket room to sort.

**Test.** `e17_a_round_sorts_more_names_than_its_full_disk_has_room_for`.

**Cost.** If another program has filled the disk, a round takes up to 150 MB of memory for each million blocks.
