//! What the hub knows about where content is: receipts, archived marks and warm orders.

use std::collections::BTreeSet;

use rushes_format::{BlockId, FileRef, Receipt, Role};

use super::folders::Site;
use super::members::label;
use super::{Step, invalid};
use rushes_ledger::access::{Caller, member};
use rushes_ledger::limits::{MAX_LISTED_IDS, OFFICE_RECEIPT_HOLDERS};
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::tree::Tree;
use rushes_ledger::{
    Access, Audience, FileId, Hold, News, Put, Refusal, TablesMut, Time, Unarchived, WarmOrder,
    keys,
};

impl<T: TablesMut> Step<'_, T> {
    /// The receipt to rely on, or `None` if the content needs none.
    pub(super) fn check_receipt<'r>(
        &mut self,
        caller: &Caller,
        site: &Site,
        put: &Put,
        receipt: Option<&'r Receipt>,
    ) -> Result<Option<&'r Receipt>, Hold> {
        match receipt.filter(|receipt| self.is_sound(caller, receipt)) {
            _ if put.content.blocks().is_none() => Ok(None),
            None if !self.is_inherited(caller, site, put) => Err(Hold::NoReceipt),
            sound => Ok(sound),
        }
    }

    pub(super) fn is_sound(&self, caller: &Caller, receipt: &Receipt) -> bool {
        let Receipt::Office { holders, .. } = receipt else { return true };
        let machines: BTreeSet<_> = holders.iter().map(|holder| holder.machine).collect();
        let counted = machines.into_iter().filter(|&machine| {
            machine != caller.author.machine
                && member(self.tables, machine).is_some_and(|it| it.revoked.is_none())
        });
        holders.len() <= MAX_LISTED_IDS && counted.count() >= OFFICE_RECEIPT_HOLDERS
    }

    /// Whether the content is that of the save's base or its source, which had a receipt.
    fn is_inherited(&mut self, caller: &Caller, site: &Site, put: &Put) -> bool {
        let base = put.base.version().and_then(|base| self.find_seen(site, &put.at, base));
        let source = put.from.as_ref().and_then(|from| {
            let site = self.site(from.at.folder).ok()?;
            self.find_seen(&site, &from.at, from.version)
        });
        base.into_iter().chain(source).any(|(stored, version)| {
            version.content.as_ref() == Some(&put.content)
                && caller.may(Access::Viewer, self.project(&stored.entry))
        })
    }

    pub(super) fn note_receipt(
        &mut self,
        caller: &Caller,
        file: FileId,
        content: FileRef,
        receipt: &Receipt,
    ) {
        let Receipt::Office { holders, .. } = receipt else {
            return self.mark_archived(content.root);
        };
        let key = keys::unarchived(content.root);
        self.head.totals.unarchived += u64::from(self.tables.get(&key).is_none());
        let row = Unarchived {
            root: content.root,
            size: content.size,
            file,
            author: caller.author.clone(),
            office: caller.office.clone(),
            holders: holders.clone(),
            is_quick: false,
            is_unread: false,
            committed: self.now(),
        };
        self.tables.put_row(&key, &row);
    }

    pub(super) fn mark_archived(&mut self, root: BlockId) {
        let key = keys::unarchived(root);
        if self.head.totals.unarchived > 0 && self.tables.get(&key).is_some() {
            self.tables.delete(&key);
            self.head.totals.unarchived -= 1;
            self.announce(Audience::Everyone, News::Archived(root));
        }
    }

    pub(super) fn claim_bucket(
        &mut self,
        caller: &Caller,
        id: &str,
        replace: bool,
    ) -> Result<(), Refusal> {
        if member(self.tables, caller.author.machine).is_none_or(|it| it.role != Role::Store) {
            caller.require_admin()?;
        }
        let id = label("bucket", id)?;
        match self.tables.row::<String>(keys::BUCKET) {
            Some(known) if known == id => Ok(()),
            Some(known) if !replace => Err(invalid(format!(
                "the studio keeps its blocks in bucket {known}, and this one is {id}; point the store at the studio's folder or bucket"
            ))),
            _ => {
                self.tables.put_row(keys::BUCKET, &id);
                self.audit(&caller.author, "bucket", id);
                Ok(())
            }
        }
    }

    pub(super) fn warm(
        &mut self,
        caller: &Caller,
        office: Option<&str>,
        scope: FileId,
        at: Option<Time>,
    ) -> Result<(), Refusal> {
        if scope == FileId::ROOT {
            return Err(invalid("the whole drive cannot be kept warm; choose a project instead"));
        }
        let office = office_of(caller, office)?;
        let entry = self.live(caller, scope, Access::Viewer)?.entry;
        let (path, ordered_by) = (self.path(&entry), caller.author.clone());
        let order = WarmOrder {
            office,
            scope: entry.id,
            path,
            at,
            cut: None,
            relinks: None,
            ordered_by,
            ordered: self.now(),
        };
        self.tables.put_row(&keys::warm_order(&order.office, entry.id), &order);
        self.audit(&caller.author, "warm", format!("{} in {}", order.path, order.office));
        let audience = Audience::Project(self.project(&entry));
        self.announce(audience, News::Warm(Box::new(order)));
        Ok(())
    }

    pub(super) fn unwarm(
        &mut self,
        caller: &Caller,
        office: Option<&str>,
        scope: FileId,
    ) -> Result<(), Refusal> {
        let entry = self.tables.stored(scope).ok_or(Refusal::NotFound)?.entry;
        let project = self.project(&entry);
        caller.require(Access::Viewer, project)?;
        let key = keys::warm_order(&office_of(caller, office)?, entry.id);
        if let Some(WarmOrder { office, scope, path, .. }) = self.tables.row(&key) {
            self.tables.delete(&key);
            self.audit(&caller.author, "unwarm", format!("{path} in {office}"));
            self.announce(Audience::Project(project), News::Unwarm { office, scope });
        }
        Ok(())
    }
}

fn office_of(caller: &Caller, named: Option<&str>) -> Result<String, Refusal> {
    let office = named.or(caller.office.as_deref()).ok_or_else(|| invalid("name an office"))?;
    Ok(label("office", office)?.to_ascii_lowercase())
}
