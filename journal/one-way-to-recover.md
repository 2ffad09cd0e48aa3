# One way to recover the hub

## The problem

01544c6b confirmed a change once Raft had it. The bucket got a whole backup every 50 s, the log every 30 s, and a
register of revocations at once. Destroying the hub and a save's author just after `rushes sync --archived`, and
restoring, gave 0 of 20 saves from a bucket that was whole.

Three procedures read those objects, each in its own way: a restore, an override, and a lone replica's start. The
last also sorted log entries into those that had confirmed something and those that had not. H41, H42, H68 and H81
were each a case that one of the three missed.

Now nothing is shown until it is in a numbered segment that can be written only once. This entry is about the
store's side of that, and about recovery.

## The procedure

Every state file and every backup ends exactly at a segment, so each is a prefix of the one history.

1. Take the replica's own state if it has one, or else the newest backup that can be read.
2. Replay the segments after it, fetching 64 at once. If the disk is of another history, or the log no longer
   reaches it, start again from a backup.
3. For a restore or an override, apply the new generation's entries, and append them as the next segment. That number
   is the one that the old hub needs, so this is also the fence.
4. Only then put the new state in place. It is built in a copy, so a refusal or a crash changes nothing. The
   price is the disk for a second state file during an override.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does `--backup` keep two histories apart? | One sequence of numbers for ever. It appends a segment that does not follow on, and then a backup. No replay passes that segment, and the old hub is fenced by it | A name for each log. The old log would still need a closing segment, and every bookmark a second field. It does not help when the bucket itself has gone back, since a restore cannot know that |
| Which first, that segment or the backup? | The segment. A crash between them leaves a hole, which is refused aloud | The backup. If the append then lost its race, the newest backup would be of a history that never was |
| Which backup is newest? | By generation, then segment | By number. An outdated replica draws a high number, and one that cannot read two manifests a low one. That was why two unreadable manifests stopped backups (H81) |
| Do revocations outlast `--backup`? | Yes. The latest state is rebuilt first, and its register computed in memory | Keeping registers in the bucket: a second record of what the log has |
| Is a mistaken `--backup` final? | No: the latest state is backed up first | With daily backups, it would have cost up to a day |
| An override with no store | Refused, unless the bucket is named or `--accept-loss` given | Going on, as before. The new generation's entries would have no place in the log |
| When are the segment before and the chapter's mark looked up? | In a folder, after the write. On S3 beside it, and again if the write took over a second | Always after, as in the model. That is a second round trip in every commit. A mark is a day older than any deletion, so it cannot be missed. A bucket that goes back within that second can be, and then the stamps and the leader's patrol find the hole. This is reasoned, not modelled |
| How does the last store come back? | The hub answers a store's enrolment from Raft alone | A store that is given the recovery key and carries the log. It puts that key on a store's machine. It was never built |
| How many backups at least? | Two of each generation | One. On the first day a single rotten object would have been the whole hub |
| A full bucket | A folder keeps a 4 MiB file, and gives it up for the log. No block is taken until it is back | The same on S3, where versions and lazily counted quotas mean that a deletion frees nothing in time |

"The log is growing" is not enough to tell that a restore is really a drill: an idle hub appends nothing. So a restore
also asks the old replicas whether one is working. One segment may land after its hub has died, so growth must be seen twice.

A backup is due after a day, or after 50,000 segments, or for a large hub one segment for each 16 KiB of its
backup. Those bounds are reckoned from 64 fetches at 60 ms, not measured.

## What failed

- A lone replica at first went to the bucket only once an append had been refused. Two H68 tests showed that it
  answered `rushes sync` from its old disk in between. It now compares the log's last segment as it starts, for at
  most a second, and answers no `sync` until the bucket has vouched for it.
- "Vouched" first meant that an entry of its own term was recorded. But the lost history had begun the same term with
  the same blank entry, so the old disk took that segment for its own. Now only a segment that it wrote counts.

With both, the 20 saves come back, 20 of 20.

## What is left

- An append that finds the segment before it missing has still been written. If an outdated hub does that to a bucket
  that went back, a later restore sees a hole, and needs `--accept-loss` though it loses nothing.
- A restore cannot tell that the last segments have vanished, or that the bucket is an older copy. Workstations can.
- Without conditional writes, two hubs that append in the same moment can overwrite each other.
- A register of 01544c6b that cannot be read is passed over with a warning. Its log nearly always has the same changes.
