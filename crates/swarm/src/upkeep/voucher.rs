//! A receipt for a file of which the store may lack some blocks: each of those must be vouched for
//! now by three office machines, or else be sent to the store.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{BlockId, Holder, MachineId, Receipt, VerifiedBlock};
use rushes_store::{StoreError, Walked, brought};
use rushes_wire::Due;

use super::PublishError;
use super::placement::Vouchers;
use super::publish::Whereabouts;
use crate::Swarm;

/// Each round mends what the one before found short. The last sends it all to the store.
const MAX_ROUNDS: usize = 3;
const MENDED_AT_ONCE: usize = 16;

impl Swarm {
    pub(super) async fn gather_receipt(
        &self,
        (root, base): (BlockId, Option<BlockId>),
        mut known: Whereabouts,
        epoch: u64,
    ) -> Result<Receipt, PublishError> {
        let mut unconfirmed = self.unconfirmed_blocks(root, base, &known).await?;
        for round in 1..=MAX_ROUNDS + 1 {
            let mut vouchers = self.collect_vouchers(&unconfirmed, &known).await;
            // Holders let go of a block as soon as it is archived.
            let short = vouchers.short();
            let lacking = self.not_confirmed_by_store(&short).await?;
            for id in short.into_iter().filter(|id| !lacking.contains(id)) {
                vouchers.handle_stored(id);
                unconfirmed.remove(&id);
            }
            if let Some(Receipt::Office { holders, .. }) = vouchers.receipt(epoch) {
                return Ok(Receipt::Office { holders, epoch, base });
            }
            if lacking.is_empty() || round > MAX_ROUNDS {
                break;
            }
            let to_office = round < MAX_ROUNDS && self.can_stand_in_for_store();
            // What is nowhere in this office is another's to archive. Fetching it would bring it
            // down the uplink only to offer it back.
            let counts = self.copies(&Vec::from_iter(lacking.iter().copied())).await;
            let elsewhere: Vec<BlockId> = lacking
                .iter()
                .zip(counts)
                .filter(|(_, count)| *count == 0)
                .map(|(id, _)| *id)
                .collect();
            if !elsewhere.is_empty() {
                return Err(if self.0.store.is_reachable() {
                    PublishError::Missing(elsewhere)
                } else {
                    PublishError::Offline
                });
            }
            let mend = |id| async move {
                Ok::<_, PublishError>((
                    id,
                    self.deliver(self.fetch_to_publish(id).await?, to_office, None).await?.0,
                ))
            };
            let mended = stream::iter(lacking).map(mend).buffer_unordered(MENDED_AT_ONCE);
            known.extend(mended.try_collect::<Vec<_>>().await?);
        }
        match self.0.store.receipt_over(root, base).await? {
            Walked::Whole(receipt) => Ok(receipt),
            Walked::Missing(ids) => Err(PublishError::Missing(ids)),
        }
    }

    /// The blocks under `root` that are not under `base`, less the subtrees that are `is_done`.
    pub async fn blocks_brought<F: Future<Output = bool>>(
        &self,
        root: BlockId,
        base: Option<BlockId>,
        is_done: impl Fn(BlockId) -> F,
    ) -> Result<Vec<BlockId>, PublishError> {
        let (is_done, failure) = (&is_done, &Mutex::new(None));
        let open = |id| async move {
            if is_done(id).await {
                return Ok::<_, PublishError>(Some([].into()));
            }
            // Without one of the base's, more blocks only count as new.
            let block = self.fetch_to_publish(id).await.map_err(|it| *failure.lock() = Some(it));
            Ok(block.ok().and_then(|it| Some(it.children().ok()?.into())))
        };
        let found = brought(root, base, open).await?;
        match found.unopened.is_empty() {
            true => Ok(found.blocks),
            false => Err(failure.lock().take().unwrap_or(PublishError::Missing(found.unopened))),
        }
    }

    /// Every such block that the store has not confirmed, those of other files included.
    async fn unconfirmed_blocks(
        &self,
        root: BlockId,
        base: Option<BlockId>,
        known: &Whereabouts,
    ) -> Result<BTreeSet<BlockId>, PublishError> {
        // That the store has an index block says nothing of what lies under it.
        let is_archived = |id| async move {
            let is_inherited = base.is_none() && id != root && !known.contains_key(&id);
            is_inherited && matches!(self.0.store.receipt(id).await, Ok(Walked::Whole(_)))
        };
        let reached = self.blocks_brought(root, base, is_archived).await?;
        let (placed, inherited): (Vec<_>, Vec<_>) =
            reached.into_iter().partition(|id| known.contains_key(id));
        let mut unconfirmed = self.not_confirmed_by_store(&inherited).await?;
        unconfirmed.extend(placed.into_iter().filter(|id| !known[id].is_empty()));
        Ok(unconfirmed)
    }

    pub(super) async fn collect_vouchers(
        &self,
        ids: &BTreeSet<BlockId>,
        known: &Whereabouts,
    ) -> Vouchers {
        let mut vouchers = Vouchers::new(self.id(), ids.iter().copied());
        if !self.0.upkeep.lan_first {
            return vouchers;
        }
        let mut questions = self
            .likely_holders(ids.iter().copied().filter(|id| !known.contains_key(id)).collect())
            .await;
        for &id in ids {
            let holders: &[MachineId] = known.get(&id).map_or(&[], Vec::as_slice);
            holders.iter().for_each(|&machine| questions.entry(machine).or_default().push(id));
        }
        // Only one member of each computer counts, and none of this one.
        let roster = self.0.office.roster();
        questions
            .retain(|&machine, _| roster.is_holder(machine) && machine != roster.host(self.id()));
        self.check(questions, |id, standing, machine, checked| {
            if standing.protected && !checked.is_leaving && checked.disk != self.cache().disk_id() {
                vouchers.handle_protected(id, Holder { machine, disk: checked.disk });
            }
        })
        .await;
        vouchers
    }

    /// A store that cannot be reached confirms nothing.
    async fn not_confirmed_by_store(
        &self,
        ids: &[BlockId],
    ) -> Result<BTreeSet<BlockId>, StoreError> {
        match self.0.store.missing(ids).await {
            Err(StoreError::Unreachable) => Ok(ids.iter().copied().collect()),
            missing => Ok(missing?.into_iter().collect()),
        }
    }

    async fn fetch_to_publish(&self, id: BlockId) -> Result<VerifiedBlock, PublishError> {
        self.fetch(id, Due::Save).await.map_err(|error| match error.cause {
            crate::Cause::Offline => PublishError::Offline,
            crate::Cause::Missing => PublishError::Missing(vec![id]),
            crate::Cause::Store(cause) => PublishError::Store(cause),
        })
    }
}
