# The promises, checked after the first fixes

A checker that was written apart from the code ran studios under load and faults, each node its own process, and held the record of
every call to the 109 promises of 87b3e4c. There were twelve runs at `a885d57` and one at `dd24090`, on fresh seeds, with wiped
workstations, a wiped or rolled-back replica, `hub restore` and `hub override --alone`. The check was not clean.

| Broken | Now |
|---|---|
| Silent overwrites after `posix_fadvise`, or a peek and a nearly whole rewrite | Fixed (O5), and confirmed at `dd24090` |
| Half a file saved after SIGTERM | Fixed for a foreground script (W2), and confirmed |
| A patch to a rejected side committed over a colleague's version | Fixed (O36) |
| Queues stuck after a restore, in two of four runs; a folder still hidden nine minutes later | Fixed (H5, H14). One later run drained, which is weak evidence |
| Reads went back when a new resolve came before a lost one | Fixed for a workstation that saw the lost changes (H33) |
| A conflict at a slow save's backup | Fixed since (O28) |
| A moved folder nowhere offline; a slow refill with no conflict; `sync` with a damaged save | Fixed since (V11, O34, T11) |

Three more runs at `83f9752` (restore, override, wipes) lost no save, overwrote nothing and left no queue stuck. Each showed O28, and one a
slow save that was refused half way (O26). O36's case passed, and so did 128 of the 129 scripts of rank 1; the other is T8's.

One record is undecided: a closed save is in no history, and its write had raced another program's truncation within a millisecond.
Not checked: the console's health, wrong clocks, TLS on the wire, scale and real power cuts.

Of the 207 scripts that showed the bugs, 199 passed at `a885d57`, and A19's has passed since. Those of O31, W18, A13 and T28 show open bugs.
O27's, which needs a build of 8cbe9d0, has passed since. H12's needs a reservation to be lost that now returns, and T8's set-up waits for a project
with queued saves to vanish, which it no longer does. Variants of those two pass.
