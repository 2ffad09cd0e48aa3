//! Saves, deletes and attributes: each is judged by its base.

use rushes_format::Receipt;

use super::super::conflicts::is_last_content;
use super::operation::Save;
use super::predecessors::Succession;
use super::tables::{ReleasedTree, name_key};
use super::{Op, Replay, Site, Stop, invalid};
use rushes_ledger::access::Caller;
use rushes_ledger::limits::MAX_SYMLINK_BYTES;
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{
    Access, AttributePatch, Attributes, ConflictReason, Content, FileId, Hold, NoticeKind, OpId,
    Place, Refusal, Rules, SaveKind, Side, TablesMut, Verdict, Version, VersionKind,
};

impl<T: TablesMut> Replay<'_, T> {
    pub(super) fn save(
        &mut self,
        op: &Op,
        save: &Save,
        receipt: Option<&Receipt>,
    ) -> Result<Verdict, Stop> {
        let own = self.tables.target(save.file);
        validate(save, own.as_ref())?;
        let own = own.map(|stored| self.successor_for(save, &stored).unwrap_or(stored));
        let (site, place) = match &own {
            Some(stored) if !self.comes_back_elsewhere(op, save, stored) => {
                (self.site_of(stored), stored.entry.place())
            }
            Some(_) => (self.site(save.known_as().folder)?, save.known_as().clone()),
            None => (self.site(save.place.folder)?, save.place.clone()),
        };
        let name = &place.name;
        let occupant = match &own {
            Some(stored) if stored.is_live() => Some(stored.clone()),
            _ => self.occupant(&site, name),
        };
        if !op.caller.may(Access::Editor, site.project(save.file, false)) {
            return Err(match save.kind {
                SaveKind::Exclusive => Refusal::Forbidden.into(),
                _ => Hold::Forbidden.into(),
            });
        }
        if save.kind == SaveKind::Exclusive && occupant.is_some() {
            return Err(Refusal::NameTaken.into());
        }
        // The file that the save meets: its own, or the one that has its name now.
        let met = occupant.filter(|stored| !stored.entry.is_folder()).or_else(|| own.clone());
        if save.kind == SaveKind::Backup && !is_plain(op, &site, met.as_ref(), save.base) {
            return Err(Refusal::Stale.into());
        }
        if save.kind == SaveKind::Backup && self.has_been_moved(met.as_ref(), &save.place) {
            return Err(Refusal::Moved.into());
        }
        let file = met.as_ref().map_or(save.file, |stored| stored.entry.id);
        let is_only_kept = save.kind == SaveKind::Unfinished && met.is_some();
        let is_judged =
            met.is_none() || self.rules >= Rules::Third && save.kind == SaveKind::Ordinary;
        let succession = (save.predecessor.filter(|_| is_judged))
            .map(|it| self.succession(op, it, &save.place.name, &save.content));
        if let (Some(succession), Some(stored)) = (&succession, &met) {
            self.require_room_for_succession(succession, stored)?;
        }
        if !is_only_kept {
            self.require_unreserved_name(op.caller, &site.ancestors, file, name)
                .map_err(Hold::Reserved)?;
            met.iter().try_for_each(|stored| self.require_room_for_side(op, stored, save.base))?;
        }
        let receipt = self.check_receipt(op.caller, save, receipt)?;

        if let (Some(content), Some(receipt)) = (save.content.blocks(), receipt) {
            self.note_receipt(op.caller, file, content, receipt);
        }
        if own.is_none() && file != save.file {
            self.alias(save.file, file);
        }
        let content = Some(save.content.clone());
        let item = self.item(op, VersionKind::Saved, content, &save.attributes);
        let has_moved = met.as_ref().is_some_and(|stored| {
            let known_as = save.known_as();
            (stored.entry.parent, &stored.entry.name) != (known_as.folder, &known_as.name)
        });
        let verdict = match met {
            Some(stored) if is_only_kept => self.keep_unfinished(op, &stored, item),
            Some(stored) if stored.is_live() => self.save_over(op, &stored, save.base, item),
            Some(stored) => self.save_over_deleted(op, &site, &place, &stored, save.base, item),
            None => self.create(op, &site, save, succession.as_ref(), item),
        };
        if has_moved && save.kind == SaveKind::Ordinary && verdict == (Verdict::Committed { file })
        {
            self.note_shown(file, save.known_as());
        }
        Ok(match succession {
            Some(succession) => self.conclude(op, succession, verdict),
            None => verdict,
        })
    }

    /// A file that was moved and then deleted comes back where its author saved it, and not under
    /// a name that they may never have seen. A reserved one stays with its reserved name.
    fn comes_back_elsewhere(&mut self, op: &Op, save: &Save, stored: &Stored) -> bool {
        !stored.is_live()
            && self.rules >= Rules::Third
            && save.kind == SaveKind::Ordinary
            && !self.is_at(stored, save.known_as())
            && op.caller.may(Access::Editor, self.project(&stored.entry))
            && self.reservations_within(stored.entry.id).is_empty()
    }

    /// Removing a backup must not follow the id to a file that has got its own name back.
    fn is_back_elsewhere(&mut self, stored: &Stored, base: Option<OpId>, from: &Place) -> bool {
        self.rules >= Rules::Third
            && !self.is_at(stored, from)
            && (self.tables.history_backwards(stored))
                .skip_while(|it| it.kind != VersionKind::Deleted)
                .any(|it| Some(it.op) == base)
    }

    /// Someone who has given an old backup another name means to keep it.
    fn has_been_moved(&mut self, stored: Option<&Stored>, seen_at: &Place) -> bool {
        let Some(stored) = stored.filter(|_| self.rules >= Rules::Second) else { return false };
        !self.is_at(stored, seen_at)
    }

    pub(super) fn is_at(&mut self, stored: &Stored, place: &Place) -> bool {
        name_key(&place.name) == name_key(&stored.entry.name)
            && self.site(place.folder).is_ok_and(|it| it.folder() == self.site_of(stored).folder())
    }

    fn create(
        &mut self,
        op: &Op,
        site: &Site,
        save: &Save,
        succession: Option<&Succession>,
        item: Version,
    ) -> Verdict {
        let folder = self.revive(op, site);
        let mut stored = self.blank(op, save.file, save.place.clone());
        let earlier =
            succession.and_then(|it| self.contested_content(op, it, &save.place, save.file));
        let reason = match op.is_late {
            true => Some(ConflictReason::ReservationEnded),
            false => earlier.is_some().then_some(ConflictReason::OutdatedBase),
        };
        let is_version = reason.is_none() || self.rules == Rules::First;
        if let Some(first) = earlier.or_else(|| is_version.then(|| item.clone())) {
            self.add_version(&mut stored, first);
        }
        self.settle(op, None, &mut stored, folder);
        match reason {
            Some(reason) => self.add_side(op, &stored, None, item, reason),
            None => Verdict::Committed { file: save.file },
        }
    }

    pub(super) fn save_over(
        &mut self,
        op: &Op,
        old: &Stored,
        base: Option<OpId>,
        item: Version,
    ) -> Verdict {
        // Programs that name read-only files after their content, as git does, may create the same
        // one on two machines at once. There is nothing for anyone to choose between.
        let is_read_only = |attributes: &Attributes| attributes.mode & 0o222 == 0;
        let is_twin = item.content.as_ref() == Some(&old.entry.content)
            && is_read_only(&item.attributes)
            && is_read_only(&old.entry.attributes);
        let base = base.or(is_twin.then_some(old.entry.made_by));
        let outdated = match base {
            Some(_) => ConflictReason::OutdatedBase,
            None => ConflictReason::BothCreated,
        };
        if let Some(reason) = objection(op, old, base, outdated) {
            return self.add_side(op, old, base, item, reason);
        }
        let mut stored = old.clone();
        self.add_version(&mut stored, item);
        self.store(Some(old), &stored);
        Verdict::Committed { file: stored.entry.id }
    }

    /// Ends as if the save had come first and the delete second, so the order does not matter.
    fn save_over_deleted(
        &mut self,
        op: &Op,
        site: &Site,
        place: &Place,
        old: &Stored,
        base: Option<OpId>,
        item: Version,
    ) -> Verdict {
        let folder = self.revive(op, site);
        let mut stored = old.clone();
        stored.entry.name = place.name.clone();
        let deletion = stored.deleted.take().expect("the file is in the trash");
        let saw_deletion = base.is_none_or(|base| base == deletion.op);
        let is_current = !op.is_late && (saw_deletion || base == Some(old.entry.made_by));
        if is_current {
            self.add_version(&mut stored, item.clone());
        } else if let Some(later) = self.shown_since(op, old.entry.id, place, old.entry.id) {
            self.add_version(&mut stored, later);
        } else if let Some(last) = self.brought_back(old) {
            self.record(&mut stored, last);
        }
        let reason = ConflictReason::EditedAndDeleted;
        if !saw_deletion {
            stored.entry.sides.push(Side {
                op: deletion.op,
                version: deletion.version,
                content: None,
                modified_ns: old.entry.attributes.modified_ns,
                author: deletion.author.clone(),
                committed: deletion.committed,
                reason,
                saved: rushes_ledger::Time::ZERO,
            });
        }
        self.settle(op, Some(old), &mut stored, folder);
        if !saw_deletion {
            let users = [&*op.caller.author.user, &deletion.author.user];
            self.notify(&op.caller.author, &users, &stored.entry, NoticeKind::Conflict(reason));
        }
        match (is_current, saw_deletion) {
            (true, true) => Verdict::Committed { file: stored.entry.id },
            (true, false) => Verdict::Conflict { file: stored.entry.id, reason },
            (false, _) => {
                let reason = if op.is_late { ConflictReason::ReservationEnded } else { reason };
                self.add_side(op, &stored, None, item, reason)
            }
        }
    }

    fn keep_unfinished(&mut self, op: &Op, old: &Stored, item: Version) -> Verdict {
        let (mut stored, author) = (old.clone(), &op.caller.author);
        let item = Version { kind: VersionKind::Unfinished, ..item };
        let version = self.record(&mut stored, item).number;
        self.store(Some(old), &stored);
        self.notify(author, &[&author.user], &stored.entry, NoticeKind::Unfinished { version });
        Verdict::Kept { file: stored.entry.id, version }
    }

    pub(super) fn delete(
        &mut self,
        op: &Op,
        file: FileId,
        base: Option<OpId>,
        from: Option<&Place>,
    ) -> Result<Verdict, Stop> {
        let stored = self.tables.target(file).ok_or(Refusal::NotFound)?;
        op.caller.require(Access::Editor, self.project(&stored.entry))?;
        if stored.is_live() {
            self.require_unreserved_file(op.caller, &stored.entry).map_err(Hold::Reserved)?;
            if stored.entry.is_folder() {
                return self.trash_folder(op, &stored, None);
            }
            if from.is_some_and(|from| self.is_back_elsewhere(&stored, base, from)) {
                return Err(Refusal::Moved.into());
            }
            if is_last_content(op, &stored, base) {
                self.discard(op, &stored);
                return Ok(Verdict::Committed { file: stored.entry.id });
            }
            if let Some(reason) = objection(op, &stored, base, ConflictReason::EditedAndDeleted) {
                self.require_room_for_side(op, &stored, base)?;
                let item = self.item(op, VersionKind::Deleted, None, &Attributes::default());
                return Ok(self.add_side(op, &stored, base, item, reason));
            }
            self.trash(op, &stored, None);
        }
        Ok(Verdict::Committed { file: stored.entry.id })
    }

    pub(super) fn set_attributes(
        &mut self,
        op: &Op,
        file: FileId,
        base: Option<OpId>,
        patch: &AttributePatch,
    ) -> Result<Verdict, Stop> {
        let old = self.live(op.caller, file, Access::Editor)?;
        self.require_unreserved_file(op.caller, &old.entry).map_err(Hold::Reserved)?;
        Ok(self.patch_unchecked(&old, base, patch)?)
    }

    /// The receipt to rely on, or `None` if the content needs none.
    fn check_receipt<'r>(
        &self,
        caller: &Caller,
        save: &Save,
        receipt: Option<&'r Receipt>,
    ) -> Result<Option<&'r Receipt>, Hold> {
        let base = self.tables.stored(save.file).zip(save.base);
        let base = base.and_then(|(stored, op)| self.tables.version_made_by(&stored, op));
        let is_inherited = base.is_some_and(|it| it.content.as_ref() == Some(&save.content));
        match receipt.filter(|receipt| self.is_sound(caller, receipt)) {
            _ if save.content.blocks().is_none() => Ok(None),
            None if !is_inherited => Err(Hold::NoReceipt),
            sound => Ok(sound),
        }
    }
}

/// Why a change on `base` may not replace the file's content. No version is made in a conflict.
fn objection(
    op: &Op,
    stored: &Stored,
    base: Option<OpId>,
    outdated: ConflictReason,
) -> Option<ConflictReason> {
    if op.is_late {
        Some(ConflictReason::ReservationEnded)
    } else if base != Some(stored.entry.made_by) {
        Some(outdated)
    } else {
        stored.entry.is_conflicted().then_some(ConflictReason::AlreadyConflicted)
    }
}

/// Whether a save would commit without a conflict, and without bringing anything back unasked.
fn is_plain(op: &Op, site: &Site, met: Option<&Stored>, base: Option<OpId>) -> bool {
    let is_current = match met {
        Some(Stored { deleted: Some(deletion), .. }) => base.is_none_or(|base| base == deletion.op),
        Some(stored) => objection(op, stored, base, ConflictReason::OutdatedBase).is_none(),
        None => true,
    };
    is_current && site.is_live() && !op.is_late
}

fn validate(save: &Save, own: Option<&Stored>) -> Result<(), Refusal> {
    let is_folder = save.file == FileId::ROOT || own.is_some_and(|stored| stored.entry.is_folder());
    match &save.content {
        content if is_folder || *content == Content::Folder => {
            Err(invalid("a folder cannot be saved"))
        }
        Content::Symlink(target) if !(1..=MAX_SYMLINK_BYTES).contains(&target.len()) => {
            Err(invalid(format!("a symlink's target has 1 to {MAX_SYMLINK_BYTES} bytes")))
        }
        _ if !save.attributes.is_within_limits() => {
            Err(invalid("the file's extended attributes are too large"))
        }
        _ => Ok(()),
    }
}
