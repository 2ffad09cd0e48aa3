//! Sides, resolving and restoring.

use std::collections::BTreeSet;

use super::super::conflicts::continued_side;
use super::{Op, Replay, invalid};
use rushes_ledger::limits::MAX_SIDES;
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{
    Access, ConflictReason, FileId, Keep, KeptSide, NoticeKind, OpId, Place, Refusal, Rules, Side,
    TablesMut, Verdict, Version, VersionKind,
};

impl<T: TablesMut> Replay<'_, T> {
    pub(super) fn add_side(
        &mut self,
        op: &Op,
        old: &Stored,
        base: Option<OpId>,
        item: Version,
        reason: ConflictReason,
    ) -> Verdict {
        let mut stored = old.clone();
        let continued = continued_side(op, old, base).map(|at| stored.entry.sides.remove(at));
        let reason = continued.as_ref().map_or(reason, |side| side.reason);
        let item = self.record(&mut stored, Version { kind: VersionKind::Side(reason), ..item });
        // A side can be a colleague's save that the operation would have buried.
        let writer = (self.rules >= Rules::Third).then(|| item.author.user.clone());
        stored.entry.sides.push(Side::of(item, reason));
        self.store(Some(old), &stored);
        if continued.is_none() {
            let users = [&*op.caller.author.user, &stored.entry.author.user];
            let users: Vec<_> = users.into_iter().chain(writer.as_deref()).collect();
            self.notify(&op.caller.author, &users, &stored.entry, NoticeKind::Conflict(reason));
        }
        Verdict::Conflict { file: stored.entry.id, reason }
    }

    pub(super) fn resolve(
        &mut self,
        op: &Op,
        file: FileId,
        current: OpId,
        seen: &[OpId],
        keep: &Keep,
    ) -> Result<Verdict, Refusal> {
        let old = self.live(op.caller, file, Access::Editor)?;
        self.require_unreserved_file(op.caller, &old.entry).map_err(Refusal::Reserved)?;
        if seen.len() > MAX_SIDES {
            return Err(invalid(format!("a conflict has {MAX_SIDES} sides at most")));
        }
        let mut stored = old.clone();
        let covered: Vec<_> =
            stored.entry.sides.extract_if(.., |it| seen.contains(&it.op)).collect();
        if covered.is_empty() || old.entry.made_by != current {
            return Err(Refusal::Stale);
        }

        let choice = match keep {
            Keep::Current => "the current version".to_owned(),
            Keep::Side(side) => {
                let item = self.side_item(&old, &covered, *side)?;
                // Deleting the file would take the unseen sides with it.
                if item.content.is_none() && stored.entry.is_conflicted() {
                    return Err(Refusal::Stale);
                }
                let choice = format!("version {} by {}", item.number, item.author.user);
                let kind = VersionKind::Chosen(item.number);
                self.add_version(&mut stored, Version { kind, ..item });
                choice
            }
            Keep::Both(kept) => {
                self.keep_beside(op, &old, &covered, kept)?;
                "both".to_owned()
            }
        };
        match stored.entry.has_version() || stored.entry.is_conflicted() {
            true => self.store(Some(&old), &stored),
            false => self.discard(op, &old),
        }
        let detail = format!("{}: kept {choice}", self.path(&stored.entry));
        self.audit(&op.caller.author, "resolve", detail);
        Ok(Verdict::Committed { file: stored.entry.id })
    }

    fn keep_beside(
        &mut self,
        op: &Op,
        stored: &Stored,
        covered: &[Side],
        kept: &[KeptSide],
    ) -> Result<(), Refusal> {
        let ids: BTreeSet<_> = kept.iter().map(|kept| kept.file).collect();
        let is_new = |&id| id != FileId::ROOT && self.tables.stored(id).is_none();
        if kept.len() > covered.len() || ids.len() < kept.len() || !ids.iter().all(is_new) {
            return Err(invalid("each side that is kept needs one new file id"));
        }
        let items = kept.iter().map(|kept| self.side_item(stored, covered, kept.side));
        for (item, kept) in items.collect::<Result<Vec<_>, _>>()?.into_iter().zip(kept) {
            if item.content.is_some() {
                let folder = stored.entry.parent;
                let mut copy = self.blank(op, kept.file, Place { folder, name: kept.name.clone() });
                self.add_version(&mut copy, Version { kind: VersionKind::Saved, ..item });
                self.settle(op, None, &mut copy, folder);
            }
        }
        Ok(())
    }

    pub(super) fn restore(
        &mut self,
        op: &Op,
        file: FileId,
        version: u64,
        base: Option<OpId>,
    ) -> Result<Verdict, Refusal> {
        let old = self.tables.stored(file).ok_or(Refusal::NotFound)?;
        let (id, is_folder) = (old.entry.id, old.entry.is_folder());
        let site = self.site_of(&old);
        op.caller.require(Access::Viewer, self.project(&old.entry))?;
        op.caller.require(Access::Editor, site.project(id, is_folder))?;
        self.require_unreserved_name(op.caller, &site.ancestors, id, &old.entry.name)
            .map_err(Refusal::Reserved)?;
        let item = self.tables.version(id, version).filter(|item| item.content.is_some());
        let item = item.ok_or_else(|| {
            invalid(format!("it has no version {version} with content; see `rushes history`"))
        })?;
        if is_folder
            && let Some(twin) = self.occupant(&site, &old.entry.name)
            && twin.entry.is_folder()
        {
            return Ok(Verdict::Committed { file: twin.entry.id });
        }
        if old.entry.is_conflicted() {
            return Err(Refusal::Conflicted);
        }
        if base != old.is_live().then_some(old.entry.made_by) {
            return Err(Refusal::Stale);
        }

        let folder = self.revive_quietly(op, &site);
        let mut stored = old.clone();
        let item = self.item(op, VersionKind::Restored(version), item.content, &item.attributes);
        self.add_version(&mut stored, item);
        match old.is_live() {
            true => self.store(Some(&old), &stored),
            false => self.settle(op, Some(&old), &mut stored, folder),
        }
        let detail = format!("{}: version {version}", self.path(&stored.entry));
        self.audit(&op.caller.author, "restore", detail);
        Ok(Verdict::Committed { file: id })
    }
}
