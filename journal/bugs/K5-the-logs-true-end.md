# K5: a free number was taken for the end of the hub's log

**Found by** an independent test of release 1. The journal had admitted both halves.

## A replica that ends just before a vanished segment

**Showed.** It called itself current, served an old version, and wrote that number again.

**Fix.** Before it is vouched for, it lists the log, and must have applied the last segment there. It did that only for a gap before.

**Cost.** One listing of a chapter, which is up to ten requests, at each start or thaw. A stray object with a later number needs an administrator.

## A restore without the last segments

**Showed.** It exited 0 without a confirmed save, through the very store that had written it.

| Option | Verdict |
|---|---|
| The store keeps the highest number, and a restore that ends below it is refused | A number says too little. A replica notes its bookmark lazily, so it can have those entries and still seem short. A second store's old number would also fence a hub that was restored with `--accept-loss` |
| The store keeps the segment itself, and shows it on request | Every reader of the log would need a second way to find its end |
| **The store keeps the segment, and puts it back** | Chosen. The log is then whole, or has a hole, which a restore and a starting replica already notice. No protocol changes |

A store looks for its segment every two seconds, and whenever it is asked where the log ends. It forgets it when the operator accepts an older copy, or if the log's last segment is of another history, since the hub has then been recovered through another store.

**Cost.** One lookup, and at most one small synced write, every two seconds on each store.

**Left.** If the stores that wrote the end are lost too, "vanished" and "never written" look alike. If another store wrote the segment with which the log now ends, the times decide, and err towards forgetting.

**Test.** `true_end::k5_*`.

## What the first version of this fix broke

An independent tester tried it within minutes, and found three faults.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| Z61 | A running hub never learned of the hole, so a later restore lost every commit since | The guess that every reader notices a hole was wrong for the writer, which looks only at the segment before its own | After a hole, the segment goes back under a name of its own. It shows the log's end, and the next append still meets a gap |
| Z62 | One rotten bit in the last segment stopped a healthy hub at its next start | The new look at the log's end took a segment that would not open for another hub's | One that the replica has recorded may be damaged |
| Z66 | The store forgot its segment after `cp -r`, or a clean stop | It compared times, and saved only on a timer | It compares the last 1,024 segments that it wrote, and saves as it stops |

Their tests are `true_end::z6*`.

## When the store is lost too

| Option | Verdict |
|---|---|
| Ask the workstations before serving | One that knows may be away for months, and a restore must work with only the bucket and the key. One that returns already reports the loss, and sends its saves again |
| Require `--accept-loss` without the last store | It would be required of most restores, so it would mean nothing |
| **Note the end's number in the bucket, apart from the log** | Chosen |

**Fix.** Within two seconds of a segment, its store writes that number to `v1/log-end`. A restore or an override that falls short of it needs `--accept-loss`, and then goes on from a higher number, so that the next one does not.
Only those two read it, so no running hub can be fenced by an old number. Every restore also prints the time of the last change that it has.

**Test.** `true_end::k5_so_it_does_*`.

**Cost.** At most one small write every two seconds from a store, and one read in each survey of the log.

**Left.** The last two seconds before a store is lost, and a loss that takes that object too. Those look like an older copy of the bucket, which only workstations can tell.
