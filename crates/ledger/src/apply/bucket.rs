//! Which bucket is the studio's, and what tells it from a copy of it.

use std::collections::BTreeSet;

use rushes_format::BlockId;

use super::members::label;
use super::{Step, invalid};
use crate::access::Caller;
use crate::query::stocktaking;
use crate::rows::{Rows, RowsMut};
use crate::{
    BucketRecord, Refusal, Rules, Shortfall, StockStep, Stocktaking, Tables, TablesMut, VersionId,
    keys,
};

pub fn bucket_record(tables: &impl Tables) -> BucketRecord {
    tables.row(keys::BUCKET_RECORD).unwrap_or_default()
}

pub fn has_bucket(tables: &impl Tables) -> bool {
    tables.get(keys::BUCKET).is_some()
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn claim_bucket(
        &mut self,
        caller: &Caller,
        id: &str,
        replace: bool,
    ) -> Result<(), Refusal> {
        caller.require_store()?;
        let id = label("bucket", id)?;
        match self.tables.row::<String>(keys::BUCKET) {
            Some(known) if known == id => return Ok(()),
            Some(known) if !replace => {
                return Err(invalid(format!(
                    "the studio keeps its blocks in bucket {known}, and this one is {id}; point the store at the studio's folder or bucket"
                )));
            }
            Some(_) => self.replace_bucket(None),
            None => {}
        }
        self.tables.put_row(keys::BUCKET, &id);
        self.audit(&caller.author, "bucket", id);
        Ok(())
    }

    /// Each stamp follows the one before, so stores over two copies cannot both have theirs kept.
    pub(super) fn stamp_bucket(
        &mut self,
        caller: &Caller,
        id: &str,
        (after, stamp): (Option<[u8; 16]>, [u8; 16]),
        is_copy: bool,
    ) -> Result<(), Refusal> {
        caller.require_store()?;
        let record = bucket_record(self.tables);
        if self.tables.row::<String>(keys::BUCKET).as_deref() != Some(id) || record.stamp != after {
            return Err(invalid("the bucket has been stamped or replaced since"));
        }
        self.end_doubt_of_bucket(is_copy);
        if is_copy {
            self.replace_bucket(Some(stamp));
            self.audit(&caller.author, "bucket", format!("an older copy of {id}"));
        } else {
            self.tables
                .put_row(keys::BUCKET_RECORD, &BucketRecord { stamp: Some(stamp), ..record });
        }
        Ok(())
    }

    pub(super) fn take_stock(
        &mut self,
        caller: &Caller,
        setback: u64,
        step: &StockStep,
    ) -> Result<(), Refusal> {
        self.require_hub(caller)?;
        if setback != stocktaking::setback(self.tables) {
            return Err(invalid("the bucket may have gone back again since"));
        }
        match step {
            StockStep::Lacking(all) => all.iter().for_each(|it| self.note_shortfall(*it)),
            StockStep::Cleared(all) => all.iter().for_each(|id| self.clear_shortfall(*id)),
            StockStep::Reached(next) => {
                self.tables.put_row(keys::STOCKTAKING, &Stocktaking { setback, next: next.clone() })
            }
        }
        Ok(())
    }

    /// A resolve or a restore gives blocks to another version, perhaps of another file, with no receipt.
    pub(super) fn pass_shortfall_on(&mut self, id: VersionId, root: BlockId) {
        if self.rules >= Rules::Ninth && self.tables.get(&keys::lacking(root)).is_some() {
            self.note_shortfall(Shortfall { id, root });
        }
    }

    fn note_shortfall(&mut self, shortfall: Shortfall) {
        if self.rules >= Rules::Ninth {
            self.clear_shortfall(shortfall.id);
            let key = keys::lacking(shortfall.root);
            let mut all: BTreeSet<VersionId> = self.tables.row(&key).unwrap_or_default();
            all.insert(shortfall.id);
            self.tables.put_row(&key, &all);
        }
        self.tables.put_row(&keys::shortfall(shortfall.id), &shortfall);
    }

    fn clear_shortfall(&mut self, id: VersionId) {
        let key =
            self.tables.row::<Shortfall>(&keys::shortfall(id)).map(|it| keys::lacking(it.root));
        if let Some(key) = key
            && let Some(mut all) = self.tables.row::<BTreeSet<VersionId>>(&key)
        {
            all.remove(&id);
            if all.is_empty() { self.tables.delete(&key) } else { self.tables.put_row(&key, &all) }
        }
        self.tables.delete(&keys::shortfall(id));
    }

    fn replace_bucket(&mut self, stamp: Option<[u8; 16]>) {
        self.void_receipts(stamp);
        if self.rules >= Rules::Seventh {
            let record = bucket_record(self.tables);
            let record = BucketRecord { replaced_at: Some(record.epoch), ..record };
            self.tables.put_row(keys::BUCKET_RECORD, &record);
        }
    }

    /// By the time, so that a hub that has been restored does not use an epoch again.
    pub(super) fn void_receipts(&mut self, stamp: Option<[u8; 16]>) {
        let record = bucket_record(self.tables);
        let epoch = self.now().0.max(record.epoch + 1);
        self.tables.put_row(keys::BUCKET_RECORD, &BucketRecord { epoch, stamp, ..record });
    }
}
