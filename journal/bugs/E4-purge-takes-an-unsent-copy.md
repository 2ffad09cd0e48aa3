# E4: a purge destroyed an unsent copy in another project

**Found by** an independent test of retention and purging.

**Showed.** A laptop copied a clip offline, with only its start cached. Its source was purged, and the copy never committed.

**Cause.** `cp` copies references, which rested on the span. A purge overrides every span.

**Fix.** Every copy by reference passes `holds/gate.rs`. One into another project first borrows its source project from the hub, and no purge of that begins until the copy has been sent. Without the hub's word, the bytes are copied.

**Test.** `e4_*`.

**Cost.** The first of a run of copies between projects waits for a commit. Offline, such a copy fails unless its bytes are in the office.

**Later.** A copy within a project was still lost if a colleague moved its source into a project that was then purged. The hub now records when a file left the rest of its project. A purge erases its versions, and spares their blocks while a span from before that is open, or its workstation names them (`ledger/src/sparing.rs`). Tests: `purging::moved`.

**Cost.** Those blocks stay until an absent workstation is back or let go, and the report says so. `purge --now` runs a second round if the first spared any. Workstations renew every four hours, so that old moves do not count.

**Renames.** A rename that takes unsent references to another project borrows them, as a copy does. Offline it gives EIO unless their bytes are cached. So does an edit or a copy of a file whose own move to another project is unsent.

**Rescued folders.** An independent test lost a copy whose folder a colleague had moved out of the purged project. Such a move, or that of a single file, now counts for all that stays behind, so that purge frees nothing until absent colleagues are back or let go.

**Left.** A copy over a single file that was moved out keeps its bytes, but is held in the purged project and does not follow the move.
What is renamed offline on the strength of the cache is lost if the cache loses it and the project is purged. A rename that a slow hub has not answered in 3 s goes ahead, and is lent afterwards.
A save that was queued under a lasting name in the purged project is held there, with its bytes, though it was renamed afterwards.

## The rule that replaced all of the above: a purge never outranks a hold

**Problem.** Each fix above listed one more way in which a copy could leave a project, and the next test found another. The last one needed only an offline `cp`, `mv` and a lost cache.

**Options.**

| Option | Outcome |
|---|---|
| Refuse the offline rename even when the bytes are cached | It ends this case and none of [E40](E40-loan-keeps-a-bucket-full.md)'s, and keeps the loans |
| Spare only for workstations with rights to the project | Tried for [E51](E51-purge-spares-for-strangers.md). It lost a copy |
| Count a renewal since the *deletion* as enough | Fewer machines are awaited in a purge that has waited its week. Not taken: snapshots and history paths outlive the deletion, so each needs a time of its own |
| Spare every content until each workstation has renewed since the purge began | Chosen |

**Fix.** Under the eighth edition each purged content gets a row, and the purge a row `Lg` that counts them (`ledger/src/sparing.rs`). A content is held by a span that has not moved on since the purge began, or by a renewal that names it.
`let-go --purge` excuses one workstation from one purge, until it next reports. A draft that holds blocks and was saved in the project is awaited too. It used to be released, though its later blocks could be for another project.
Workstations take no loans, and the gate on copies and renames between projects has gone. The ledger keeps loans for replay. A renewal narrows one that an earlier release left, because that release's purges spared nothing else.

**A wrong guess.** "Pending" seemed to be just "some row is still held". But the bar makes workstations renew in mid-round, so the round forgot rows whose blocks it had kept.
The collector now asks what is unheld before it counts, and forgets only that. It also reads those contents' indexes, so their blocks go whatever their age in the bucket.

**Tests.** `keeping::pending` and the upgrades in `keeping::loans` in the ledger; `purging::moved` end to end.

**Cost.** One absent laptop keeps a purge's space until it is back or let go. A purge takes two rounds, which is a day unless it is run with `--now`. Every round lists the whole bucket while a purge is pending.
A workstation with over 4,096 unsent contents cannot renew, so on a full bucket it must be stopped and let go of for the purge. Loans went up to 32,768.

**Left.** What an earlier release purged has no rows. A laptop that was away through that purge and the upgrade can copy from it by reference, and that copy never commits.
A restored hub also has no row for a workstation that joined after its backup, so its purge cannot wait for that one. Only holding every purge back after a restore would cover it, with no event to end the wait. That was not tried.

## A save over a file that was moved out

It was held in the purged project, because `site` refuses that folder before anything looks at the name. Following first was not enough: the purge erases the row that says where the name's file went, and deeper folders' own rows.
Keeping that row would keep a name. It is now kept under its key's hash, and only if the file lives on. The save is then judged at the file's present name (`ledger/src/apply/purges/rescues.rs`).
Tests: `e4_a_late_save_follows_*`, and `e4_a_purge_spares_an_unsent_copy_over_a_file_*`, which again expects the copy to commit.
