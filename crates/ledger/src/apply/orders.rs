//! What the hub knows about where content is: receipts, archived marks and warm orders.

use std::collections::BTreeSet;

use rushes_format::{BlockId, FileRef, Receipt, Role};

use super::folders::Site;
use super::members::label;
use super::{Step, bucket_record, invalid};
use crate::access::{Caller, member};
use crate::limits::{MAX_LISTED_IDS, OFFICE_RECEIPT_HOLDERS};
use crate::rows::{Rows, RowsMut};
use crate::tree::Tree;
use crate::{
    Access, Audience, FileId, Handles, Hold, News, Put, Refusal, Relinks, TablesMut, Time,
    Unarchived, WarmOrder, keys,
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
        let receipt = receipt.filter(|receipt| self.is_sound(caller, receipt));
        let receipt = receipt.filter(|receipt| {
            receipt.base().is_none_or(|base| {
                self.has_unexpired(site, put, base) && !self.is_anothers_to_archive(caller, base)
            })
        });
        match receipt {
            _ if put.content.blocks().is_none() => Ok(None),
            None if self.is_from_snapshot(caller, put) => Ok(None),
            None if !self.is_inherited(caller, site, put) => Err(Hold::NoReceipt),
            sound => Ok(sound),
        }
    }

    /// Under the fifth edition the service checked this, before it proposed.
    pub(super) fn is_current_epoch(&self, epoch: u64) -> bool {
        self.is_fifth() || epoch == bucket_record(self.tables).epoch
    }

    /// Whether the file at the save's name, or at its source, has such a version.
    fn has_unexpired(&mut self, site: &Site, put: &Put, root: BlockId) -> bool {
        let there = self.file_at(site, &put.at.name);
        let there = there.or_else(|| Some(self.last_at(site, &put.at)?.file));
        let source = put.from.as_ref().and_then(|from| self.source(from));
        there.iter().chain(&source).flat_map(|it| self.tables.history_backwards(it)).any(|it| {
            let blocks = it.content.and_then(|content| content.blocks());
            it.expired.is_none() && blocks.is_some_and(|blocks| blocks.root == root)
        })
    }

    /// The store may then lack blocks that the caller could never send.
    fn is_anothers_to_archive(&self, caller: &Caller, root: BlockId) -> bool {
        let row = self.tables.row::<Unarchived>(&keys::unarchived(root));
        row.is_some_and(|it| !it.holders.is_empty() && it.author.machine != caller.author.machine)
    }

    pub(super) fn is_sound(&self, caller: &Caller, receipt: &Receipt) -> bool {
        if !self.is_current_epoch(receipt.epoch()) {
            return false;
        }
        let Receipt::Office { holders, .. } = receipt else { return true };
        let machines: BTreeSet<_> = holders.iter().map(|holder| holder.machine).collect();
        let counted = machines.into_iter().filter(|&machine| {
            machine != caller.author.machine
                && member(self.tables, machine).is_some_and(|it| {
                    it.revoked.is_none()
                        && it.ephemeral.is_none()
                        && it.role == Role::Workstation
                        && it.office == caller.office
                })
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
                && version.expired.is_none()
                && caller.may(Access::Viewer, self.project(&stored.entry))
        })
    }

    pub(super) fn note_receipt(
        &mut self,
        caller: &Caller,
        file: FileId,
        content: FileRef,
        receipt: &Receipt,
        is_unread: bool,
    ) {
        let key = keys::unarchived(content.root);
        // A receipt says only that blocks are there, whichever save of this content it is for.
        let is_unread =
            is_unread || self.tables.row::<Unarchived>(&key).is_some_and(|it| it.is_unread);
        let holders = match receipt {
            Receipt::Store { .. } if !is_unread => return self.mark_archived(content.root),
            Receipt::Store { .. } | Receipt::Quick { .. } => Vec::new(),
            Receipt::Office { holders, .. } => holders.clone(),
        };
        self.head.totals.unarchived += u64::from(self.tables.get(&key).is_none());
        let row = Unarchived {
            root: content.root,
            size: content.size,
            file,
            author: caller.author.clone(),
            office: caller.office.clone(),
            holders,
            is_quick: receipt.base().is_some() || is_unread,
            is_unread,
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

    /// The version of `file` that has this root will never be archived.
    pub(super) fn stop_awaiting(&mut self, root: BlockId, file: FileId) {
        let key = keys::unarchived(root);
        if self.tables.row::<Unarchived>(&key).is_some_and(|it| it.file == file) {
            self.tables.delete(&key);
            self.head.totals.unarchived -= 1;
        }
    }

    pub(super) fn warm(
        &mut self,
        caller: &Caller,
        office: Option<&str>,
        scope: FileId,
        at: Option<Time>,
        cut: Option<Handles>,
        relinks: Option<Box<Relinks>>,
    ) -> Result<(), Refusal> {
        if scope == FileId::ROOT {
            return Err(invalid("the whole drive cannot be kept warm; choose a project instead"));
        } else if relinks.as_ref().is_some_and(|it| it.is_too_large()) {
            return Err(invalid("the cut has too many maps; forget some"));
        }
        let office = office_of(caller, office)?;
        let entry = self.live(caller, scope, Access::Viewer)?.entry;
        let (path, ordered_by) = (self.path(&entry), caller.author.clone());
        let (key, ordered) = (keys::warm_order(&office, entry.id), self.now());
        let relinks =
            cut.and_then(|_| relinks.or_else(|| self.tables.row::<WarmOrder>(&key)?.relinks));
        let order =
            WarmOrder { office, scope: entry.id, path, at, cut, relinks, ordered_by, ordered };
        self.tables.put_row(&key, &order);
        self.audit_path(
            &caller.author,
            "warm",
            format!("{} in {}", order.path, order.office),
            entry.id,
        );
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
            self.audit_path(&caller.author, "unwarm", format!("{path} in {office}"), entry.id);
            self.announce(Audience::Project(project), News::Unwarm { office, scope });
        }
        Ok(())
    }
}

fn office_of(caller: &Caller, named: Option<&str>) -> Result<String, Refusal> {
    let office = named.or(caller.office.as_deref()).ok_or_else(|| invalid("name an office"))?;
    Ok(label("office", office)?.to_ascii_lowercase())
}
