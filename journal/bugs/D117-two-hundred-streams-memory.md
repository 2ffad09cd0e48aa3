# D117: two hundred streams took over 250 MiB

**Found by** `two_hundred_streams_share_one_budget_of_memory`, once, in a run of the whole suite: the peak was 252.5 MiB, where 250 are allowed. It was 163 to 186 by itself, and 188 to 218 beside the suite.

**Cause.** Every holder of blocks had a bound, but nothing bounded their sum. A heap profile names only the socket that each block came from, so each holder's bytes were logged every 40 ms instead.
Busy processors changed nothing. A cache disk that stood still for a second, by `fsfreeze`, gave 216 to 230 MiB, as a disk does while other programs sync.

| MiB, in a debug build | Idle, or with 16 programs spinning | With the disk frozen |
|---|---|---|
| The program's own pages | 54 | 54 |
| Small records, most of them roots | 35 | 35 |
| Opened blocks that have been read in part | 47 | 47 |
| Recent blocks | 15 | 15 |
| Blocks that wait for the disk | Up to 20, most of them among the recent | 47 |
| Read-ahead, which stays in memory once the disk has dropped a block | Up to 6 | Up to 14 |

**Fix.** Blocks that wait for the disk take their room from the partly read ones, though never from what is opened ahead. With the disk frozen the peak is now 184 to 199 MiB in 16 runs.
The openers' queue also kept the blocks that a program had passed, without any bound while the openers got no processor. It now drops them. That queue was never seen longer than six.

**Wrong guesses.** That read-ahead grows with the rate: the rate is each file's, so these streams share the least budget. That the store's window grows on busy processors: at most 46 searches were ever open.

**Not chosen.** A shorter queue for the disk would drop the office's copies sooner. Less room for partly read blocks at all times would make forty streams of short reads open each block eight times.

**Test.** `d117_*` in `reader/src/budget.rs`. The studio test is unchanged.

## A second time

The same test failed in a whole run of c27e0e80, with 259 MiB. 3d530a3f had let a block that lies across the end of a window stay in memory, so that a stream could hold up to twice its share.
That is one block for a fast stream, but it doubles the budget of hundreds of small ones. Now only a stream whose share holds eight blocks may do it.

With the cache's disk frozen for three seconds, and the two forms in turn, the peak was 203 to 215 MiB in eight runs before, and 193 to 201 in eight after.
Beside the whole suite and eleven other runs of itself, the old form took 197 to 246. The new one was not measured under that load, and nothing repeated the 259, so there may be a further cause.
A first comparison beside busy disks was spoilt, as its runs overlapped. The speed of a room was not timed again. The studio test is unchanged.
