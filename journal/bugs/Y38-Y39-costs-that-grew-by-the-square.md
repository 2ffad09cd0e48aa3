# Y38 and Y39: Costs that grew faster than the work

**Found by** an independent test of release 1.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Repointing `latest` grew a viewer's journal by the square | A user's record kept every lead alive, though only processes' bases pass on | Such a lead is neither copied nor kept once its readers have ended | `scale::bounds::y38_*`, which failed without the fix |
| Saves of one file took a round trip each after an outage | Each asked for a new receipt only when the one before had left | Voiding a receipt asks for the next | `scale::queue::y39_*`, not seen to fail for that reason |
| Over 4,096 conflicts slowed every call | Each call tried to pack them | Those that packing has passed over do not count | Only the independent test's script |
