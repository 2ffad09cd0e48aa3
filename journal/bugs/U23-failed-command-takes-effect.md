# U23: a command that failed takes effect later (open in part)

**Shows** when the bucket goes away just as a reservation, restore or resolve is asked for.

**Narrowed.** One that is delayed on its way to the hub is [not judged after 15 s](H119-late-lock-weakens-a-later-one.md).

**Left.** One that is already in the hub's log takes effect when the bucket is back. Its segment may be in the bucket with only the answer lost, and a restore would then have it.
So the command must either wait without end, or end without knowing. Releasing such a reservation afterwards has not been tried.
