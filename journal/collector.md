# The collector

## The problem

Deleting a show freed nothing, so a studio that writes 5 TB a day filled 1.8 PB a year. Blocks are shared by content, so
one that nothing needs can be needed again at any moment: by a new save of the same bytes, or by a laptop's edit of a version
that was replaced months ago. And a DELETE can land however late.

## The rule

A name that may yet be deleted never counts towards a receipt. A round expires versions, lists the names that it may delete,
has the hub void every receipt (the *bar*), counts what is live, and deletes the rest of its list. A save that committed before
the bar is counted. A later one rests on names that are not listed, since a store copies a listed block to a spare name.

The protocol was first checked in a model of one shared block, with 17 planted faults. Rejected then: a lock that stops saves,
as restic's does; margins of time, as Kopia's; ignoring silent clients, as Duplicacy does; and conditional DELETEs, which MinIO ignores.

## Where the code departs from that design

Only the right-hand column was built. The reasons are reasoned, not measured.

| First design | Built, and why |
|---|---|
| A store learns of a list from the hub, so its answers can be stale. Each carries an epoch, and holders sync the one at which they vouched | Each check of the bucket's identity also looks for `v1/ended/N`, and work under an ended list is done again. No answer is stale, so none needs an epoch, and a holder keeps one number in memory. It costs one more lookup, beside the others |
| The hub records which batches it has allowed, and a restored hub bars every list for ever | The bucket records them, before the hub is asked. A restore then loses none |
| Spares have random names | A spare is named by the list under which it was written. That list cannot bar it, so a damaged list stops no save, and a block gets at most one a day |
| Reference counts, merged with the hub's changes and checked by a quarterly rebuild | Each round counts afresh from every root, with a checksummed cache of what index blocks name. Nothing can drift, and the hub keeps no journal. It costs two passes over the hub's history and a sort of every id, daily |
| Expiry goes on at any time | Only between a round's opening and its bar. So the live set can only grow while it is paged through |
| A hold begins at a workstation's oldest listing | A folder that was opened once would then hold everything for years. A workstation lists its stale folders again after each round |
| A hold covers the workstation's projects | All projects, since files move between them and access changes. One absent laptop can keep a whole drive's worth |

An expired version loses its key at once, and [its row later](forgetting.md). Five rules copied old versions into
new ones with no receipt, and the design had named one. A seeded test of random operations now guards them all.

NFS believes for a minute that a name is absent, which would have hidden `v1/ended/N`. Linux's client asks again when a folder
is opened, so every lookup opens its folders first. That is read from the kernel's source, and was not run over NFS.

## Snapshots

A copy of the folder inside the hub's tree would have had pins and offline use for nothing. But every rule about deleting,
restoring and counting a project would have needed an exception. So a snapshot is its own rows, which the leader reads from one view and
proposes in batches, and the drive asks for each folder as a program enters it. The price is that it opens only online.

## Purge

A purge cannot tell whose an orphan is, so it takes all from before the project's deletion. A slow upload from then is sent again.
Erasing old backups is the only write to another replica's slots. If it lands late it can spoil one backup, beside two that were just read back.

Not built: ending the log's chapter early, and clearing workstations' caches. The first changes the witness's rule that numbers have no gaps.
The second needs each machine to learn ten million names. The command's report says so.

## Evidence

`rushes lab sim --scenario collecting` runs the shipped rounds, ledger and lists. Its stores, desks and holders are models.
It catches the 17 faults and two more, each in 1 to 38 of the first 60 seeds.
With none planted, 100,000 seeds from 10,000 and 120,000 from 200,000 passed at `bc8cd990`. The goal of a million was not run.

[The manual](earlier-figures.md#years) has the figures. The first count of the 100 million blocks took 117 s in each run. The next round
read 100,000 indexes for as many new versions, and listed 3.6 million names. Reckoned for a billion: about 25 minutes, 150 GB of disk and under 600 MiB,
as each 128 MiB run adds only its buffers and the list is capped. The two passes over a real hub of that size were not measured.

On a shared machine, chaos over a folder ended 28 purges in two episodes with no violation. Over its stand-in for S3 only one ended in five episodes.
The first guess was the 256 listings of each round, and a small bucket is now listed in one request. The stand-in turned out to know no DELETE at all. Once it did, 31 ended in three episodes, with no violation.

## What it costs

Every check of the bucket makes one more lookup, whether or not there is a retention. A save whose receipt the bar voids is sent again a second later.
A collector that is killed while it deletes leaves up to 1,000 names barred for ever.
