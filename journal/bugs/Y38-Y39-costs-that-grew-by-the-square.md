# Y38 and Y39: Costs that grew faster than the work

**Found by** an independent test of release 1.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Repointing `latest` grew a viewer's journal by the square | A user's record kept every lead alive, though only processes' bases pass on | Such a lead is neither copied nor kept once its readers have ended | `scale::bounds::y38_*`, which failed without the fix |
| Saves of one file took a round trip each after an outage | Each asked for a new receipt only when the one before had left | Voiding a receipt asks for the next | `scale::queue::y39_*`, not seen to fail for that reason |
| Over 4,096 conflicts slowed every call | Each call tried to pack them | Those that packing has passed over do not count | Only the independent test's script |
| A store behind a slow bucket held 18 MiB for each desk | Only each connection had a budget | Offered blocks share 128 MiB, and wait for it. Unoffered ones share 32 MiB, past which they are refused and then offered | Only the independent test's script |

An offer takes its room only once its uplink's turn has come, or one slow office would hold it all. The refusal is an ordinary
failure with a known text, so release 1's workstations understand it, and try again later. With 192 MiB, an unoptimised store still grew by 404 MiB beside 40
desks, and with 128 MiB by 367, against 760 before. The budget also caps a store at 128 MiB for each of the bucket's round trips, which was not measured.

## One file that every desk has saved

**Showed.** With 100 desks that had each queued 25 saves of one file, the hub took eight times as long as with files of their own.

**Cause.** Each save sent the file's whole entry, with every side, to every desk. That is saves times sides times desks.

**Fix.** A save that changes only a conflict's sides is no longer a turn of its own, since `rushes changes` prints nothing for it. And a feed sends a crowded conflict's sides once, and afterwards only how they differ. The difference is worked out once for all followers.

**Not chosen.** Sending only a file's last entry in each message saves nothing while followers keep up, and could move a save behind its marker.

**What is left.** Each save still reads and writes its file's row, with up to 1,024 sides, and its author's reply carries them. A feed remembers 256 crowded conflicts, and sends any others whole.

**Tests.** `crowding::y39_*` failed without the first half. `fanout::tests::y39_*` need the new message, so they cannot run on the old code.
