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
