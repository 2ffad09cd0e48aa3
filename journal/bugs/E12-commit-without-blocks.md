# E12: the bucket went back, and had commits without their blocks

**Seen.** An independent test of recovery restored from a bucket that was copied during an upload. The save was called archived, and was lost when the caches turned over.

**Cause.** Salvage asked only which operations the hub lacked.

**Fix.** The hub has a *setback*, a number that changes at a restore, a noticed loss, or the acceptance of another bucket. When it does, each workstation asks which of its remembered saves are
still kept, and gets a receipt for each, which sends what its office has (`workstation/src/publish/setbacks.rs`). Until then they count as unarchived. One that nobody has is named as lost,
fails `sync --archived` while it is current, and is still looked for. Expired and purged versions are never sent.

**Rejected.** Checking at every reconnection would cost 10,000 walks for each workstation.

**Tests.** `salvage::blocks::e12_*`. Both failed without the fix.

**Cost.** After each restore, up to 10,000 walks for each workstation.

That left the saves of an author that never returns, and those before its last 10,000, to `admin verify`. Meanwhile a colleague's `sync --archived` succeeded.

## The hub takes stock

**Fix.** After each setback the leader has the store look for every kept version, a page of appraisals at a time (`hub/src/service/archiving/stocktaking.rs`).
The ledger keeps the next page and a row for each version that was not found whole, so a restart or a new leader goes on from there, and any replica can name the losses.
Each step carries its setback, and one for an earlier setback is refused. The leader goes on seeking what is on record until it is whole or has expired.

`rushes status` names those that its user may see, and `admin status` all. `sync --archived` waits for the search, and fails for each file under its path that still shows such a version.

**Asking every office (U19).** A store already tells every workstation, in its pings, of blocks that it wants. But a walk that found blocks missing from memory returned before it added them,
because a LAN-first save is walked often while it is still arriving. `Rigour::Sought` adds them. A workstation uses it too for a save that the hub has lost, whose blocks only another office has.
A full list of wanted blocks now drops one for each newcomer; before, 100,000 hopeless blocks would have shut out all others.

| Option | Verdict |
|---|---|
| Run `admin verify` itself | It reads every byte, which a provider bills. A bucket that goes back loses objects and does not alter them, so lookups are enough |
| Walk only recent commits | Nothing says how old the copy's blocks are. The test's copy has the newest log and no blocks |
| Mark lost versions as unarchived again | Those never expire and hold up purges, and nobody is told for a day |
| Keep the findings in the leader's memory | Each election would begin again, and forget the losses meanwhile |

**Tests.** `salvage::blocks::e12_everyone_*`, `e12_another_office_*` and `u19_*`, which failed without the fix, and `keeping::stocktaking` in the ledger.

**Cost.** After any restore, one lookup for each block in the bucket, and `sync --archived` waits until that ends. It was not timed on a large studio. A studio that was ever restored pays it once on upgrading.
An office hears of about 16 wanted blocks every 0.6 s, drawn at random, so a large loss mends slowly.

**Left.** A copy that has every stamp and is put back under a living hub is no setback, and only reads and `admin verify` find its gaps.
A lost commit before its workstation's last 10,000 is told of but not recovered, since nothing else has its name or key.

## A copy under a running hub, and a loss that changes file

**Found by** an independent test of release 1. A copy that was made file by file had the last stamp and not the last blocks, and `sync --archived` exited 0.
It also did once a resolve or a snapshot's restore had given a lacking version to another file.

| Option | Verdict |
|---|---|
| Each start of a store is a setback | Hours of lookups at every restart of a large studio |
| Each stamp lists its latest blocks | A sample. If a hundredth of the folders was copied early, 64 blocks find it half of the time, and a purge raises false alarms |
| `sync --archived` looks for every file under its path | At the top of the drive, that is the whole bucket |
| It looks for its own saves under the path, once after each break in the store's reach | Chosen. The author gives the confirmation, and has the copies that mend it |

**Fix.** `workstation/src/publish/doubts.rs`. For the second fault, the ledger records a shortfall for each new version with a lacking root, and `sync --archived` also compares the files under its path with all lacking roots.

**Tests.** `salvage::blocks::e12_sync_archived_*`, and `e12_a_lost_side_*` in the ledger.

**Cost.** The first `sync --archived` after a start, or after the store was out of reach, looks up every block of that workstation's remembered saves under the path. If the store is out for five seconds it leaves that to the next time. At first it waited, which `t41_*` caught.
Each one reads through the remembered saves. Each commit makes one more lookup of a row. None of this was timed.

**Left.** A colleague's `sync --archived` does not look for the author's saves. A bucket that is swapped with no break in reach is still found only by reads, the collector and `admin verify`.

## The store notices

A colleague's `sync --archived` still exited 0, and so did `status` everywhere. Only the store can notice for everyone.

The sample that was rejected above was a random one. A copy that is made file by file lacks, in each of the 256 folders, what was stored after that folder was copied. So if it lacks anything, it lacks some folder's *last* block.

**Fix.** A store keeps that block's id for each folder beside its stamp (`store/src/bucket/latest.rs`). It looks those up when it starts, when its bucket has been away, and every ten minutes.
A miss goes to the hub as an older copy would, so the hub takes stock and authors send their saves again. It needs no `--new-bucket`, as the bucket has every stamp and so the whole log.
A round of the collector ends the list, so a purge raises no false alarm. The author's own check stays, for a store that was lost with its disk.

**Test.** `salvage::blocks::e12_a_store_notices_*`. `a_verify_that_was_stopped_*` counted those lookups as a verify's, and now counts only reads.

**Cost.** One more small synced file for each stamp, and up to 256 lookups each time.

**Left.** It is not noticed if the store that wrote the blocks is gone, or a round began after the last of them. A colleague's `sync --archived` can come in the moment between the store's start and its report.
