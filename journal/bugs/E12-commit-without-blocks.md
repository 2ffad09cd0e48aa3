# E12: the bucket went back, and had commits without their blocks

**Seen.** An independent test of recovery restored from a bucket that was copied during an upload. The save was called archived, and was lost when the caches turned over.

**Cause.** Salvage asked only which operations the hub lacked.

**Fix.** The hub has a *setback*, a number that changes at a restore, a noticed loss, or the acceptance of another bucket. When it does, each workstation asks which of its remembered saves are
still kept, and gets a receipt for each, which sends what its office has (`workstation/src/publish/setbacks.rs`). Until then they count as unarchived. One that nobody has is named as lost,
fails `sync --archived` while it is current, and is still looked for. Expired and purged versions are never sent.

**Rejected.** Checking at every reconnection would cost 10,000 walks for each workstation.

**Tests.** `salvage::blocks::e12_*`. Both failed without the fix.

**Cost.** After each restore, up to 10,000 walks for each workstation.

**Left.** Only `admin verify` finds the saves of an author that never returns, those before its last 10,000, and those of a copy that has every stamp and is put back under a living hub.
The hub should walk its own recent commits.
