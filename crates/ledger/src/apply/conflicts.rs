//! Opening, joining and resolving conflicts, and restoring from history.

use std::collections::BTreeSet;

use super::folders::Site;
use super::{Op, Step, Stop, invalid};
use crate::limits::MAX_SIDES;
use crate::rows::RowsMut;
use crate::tree::{Stored, Tree};
use crate::{
    Access, ConflictReason, FileId, Hold, Keep, KeptSide, NoticeKind, OpId, Place, Refusal, Side,
    TablesMut, Verdict, Version, VersionKind, keys,
};

/// The author's own side that a change on `base` carries on.
pub(super) fn continued_side(op: &Op, stored: &Stored, base: Option<OpId>) -> Option<usize> {
    let machine = op.caller.author.machine;
    stored
        .entry
        .sides
        .iter()
        .position(|side| Some(side.op) == base && side.author.machine == machine)
}

/// Whether the author's own side is all that there is of the file. Deleting that, as a program
/// does its temporary file, leaves nothing to choose between.
pub(super) fn is_last_content(op: &Op, stored: &Stored, base: Option<OpId>) -> bool {
    let own = continued_side(op, stored, base).filter(|_| !stored.entry.has_version());
    let mut sides = stored.entry.sides.iter().enumerate();
    own.is_some_and(|own| sides.all(|(at, side)| at == own || side.content.is_none()))
}

/// Why a change may not replace the file's content. No version is made in a conflict.
pub(super) fn objection(
    op: &Op,
    stored: &Stored,
    outdated: Option<ConflictReason>,
) -> Option<ConflictReason> {
    let late = op.is_late.then_some(ConflictReason::ReservationEnded);
    late.or(outdated).or(stored.entry.is_conflicted().then_some(ConflictReason::AlreadyConflicted))
}

/// An earlier version as a new item of its own file's history. It still names its author and its
/// operation. For another file, see [`Step::bring`].
pub(super) fn shown_again(item: Version) -> Version {
    Version { kind: VersionKind::Restored(item.number), ..item }
}

/// Past this, a side that is kept beside earlier ones gets a spare name.
const MAX_NUMBERED: u32 = 100;

impl<T: TablesMut> Step<'_, T> {
    /// Whether a change on `base` can be judged now, whether it then commits or is a side.
    pub(super) fn require_changeable(
        &mut self,
        op: &Op,
        stored: &Stored,
        base: Option<OpId>,
    ) -> Result<(), Hold> {
        self.require_unreserved_file(op.caller, &stored.entry).map_err(Hold::Reserved)?;
        self.require_room_for_side(op, stored, base)
    }

    pub(super) fn require_room_for_side(
        &self,
        op: &Op,
        stored: &Stored,
        base: Option<OpId>,
    ) -> Result<(), Hold> {
        let has_room =
            stored.entry.sides.len() < MAX_SIDES || continued_side(op, stored, base).is_some();
        if has_room { Ok(()) } else { Err(Hold::TooManySides) }
    }

    /// It takes the place of the side that it is based on, and of its workstation's deletion.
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
        let reason = match base {
            Some(OpId::UNCONFIRMED) => ConflictReason::Unconfirmed,
            _ if op.is_stale_fork => ConflictReason::OutdatedBase,
            _ => reason,
        };
        let reason = continued.as_ref().map_or(reason, |side| side.reason);
        let item = self.record(&mut stored, Version { kind: VersionKind::Side(reason), ..item });
        // A side can be a colleague's save that the operation would have buried.
        let (author, writer) = (&op.caller.author, item.author.user.clone());
        stored.entry.sides.retain(|it| it.content.is_some() || it.author.machine != author.machine);
        stored.entry.sides.push(Side::of(item, reason));
        stored.entry.end_growth();
        // Its writer's last save may be this side.
        if stored.entry.is_open() && stored.entry.author.machine == author.machine {
            stored.entry.set_open(false);
        }
        self.store(Some(old), &stored);
        if continued.is_none() {
            let users = [&*author.user, &stored.entry.author.user, &writer];
            self.notify(author, &users, &stored.entry, NoticeKind::Conflict(reason));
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

        let mut copied = Vec::new();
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
                self.replace_version(op, &old, &mut stored, Version { kind, ..item });
                choice
            }
            Keep::Both(kept) => {
                self.keep_beside(op, &old, &covered, kept)?;
                let number = |op| Some(covered.iter().find(|it| it.op == op)?.version);
                copied.extend(kept.iter().filter_map(|it| Some((number(it.side)?, it.file))));
                "both".to_owned()
            }
        };
        if !stored.is_live() {
            self.vacate(op, &old);
        }
        match stored.entry.has_version() || stored.entry.is_conflicted() {
            true => self.store(Some(&old), &stored),
            false => self.discard(op, &old),
        }
        if let Some(side) = covered.iter().find(|it| *keep == Keep::Side(it.op)) {
            self.count_once(side.op, stored.entry.id, side.version);
        }
        for (number, copy) in copied {
            self.count_elsewhere(crate::VersionId(stored.entry.id, number), copy);
        }
        let detail = format!("{}: kept {choice}", self.path(&stored.entry));
        self.audit_path(&op.caller.author, "resolve", detail, stored.entry.id);
        Ok(Verdict::Committed { file: stored.entry.id })
    }

    pub(super) fn side_item(
        &self,
        stored: &Stored,
        covered: &[Side],
        op: OpId,
    ) -> Result<Version, Refusal> {
        let side = covered.iter().find(|side| side.op == op).ok_or(Refusal::Stale)?;
        Ok(self.tables.version(stored.entry.id, side.version).expect("sides are in history"))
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
                // A spare name would have the resolver's in it, who did not write this.
                let numbered = (2..MAX_NUMBERED)
                    .map(|it| stored.entry.name.with_note(&format!("{} {it}", item.author.user)));
                let name = std::iter::once(kept.name.clone()).chain(numbered).find(|name| {
                    self.note_name_tried(folder, name);
                    self.free_name(op, folder, name) == *name
                });
                let name = name.unwrap_or_else(|| kept.name.clone());
                let mut copy = self.blank(op, kept.file, Place { folder, name });
                self.add_version(&mut copy, Version { kind: VersionKind::Saved, ..item });
                self.settle(op, None, &mut copy, folder);
            }
        }
        Ok(())
    }

    /// Where a restore of that version puts `old`. It gets no new reader by that.
    fn site_to_restore(&mut self, op: &Op, old: &Stored, version: u64) -> Result<Site, Refusal> {
        if self.rules < crate::Rules::Ninth {
            return Ok(self.site_of(old));
        }
        let (own, present) = (self.tables.project_of_stored(old), self.project(&old.entry));
        // It may come back in a later project of that name, and so leave its own.
        op.caller.require(Access::Editor, own)?;
        let item = self.tables.version(old.entry.id, version);
        let is_there = item.is_some_and(|it| it.content.is_some() && it.expired.is_none());
        if !(is_there && self.would_expose(own, present)) {
            return Ok(self.site_of(old));
        }
        self.stand_in_for_deleted(op, old).map_err(|stop| match stop {
            Stop::Refused(refusal) => refusal,
            Stop::Held(Hold::Reserved(by)) => Refusal::Reserved(by),
            Stop::Held(_) => Refusal::NotFound,
        })
    }

    pub(super) fn restore(
        &mut self,
        op: &Op,
        file: FileId,
        version: u64,
        base: Option<OpId>,
    ) -> Result<Verdict, Refusal> {
        let old = self.tables.stored(file).filter(|it| it.is_live() || !self.is_in_purged(file));
        let old = old.ok_or(Refusal::NotFound)?;
        let (id, is_folder) = (old.entry.id, old.entry.is_folder());
        let project = self.project(&old.entry);
        op.caller.require(Access::Viewer, project)?;
        let site = self.site_to_restore(op, &old, version)?;
        op.caller.require(Access::Editor, site.project(id, is_folder))?;
        self.require_unreserved_name(op.caller, &site.ancestors, id, &old.entry.name)
            .map_err(Refusal::Reserved)?;
        let item = self.tables.version(id, version).filter(|item| item.content.is_some());
        let item = item.ok_or_else(|| {
            invalid(format!("it has no version {version} with content; see `rushes history`"))
        })?;
        if item.expired.is_some() {
            return Err(invalid(format!("its version {version} has expired")));
        }
        if is_folder
            && let Some(twin) = self.occupant(&site, &old.entry.name)
            && twin.entry.is_folder()
            && (self.rules < crate::Rules::Ninth
                || site.folder() != FileId::ROOT
                || self.gives_way(&old, &twin))
        {
            self.end_purge_by_restoring(op.caller, project, id);
            return Ok(Verdict::Committed { file: twin.entry.id });
        }
        if old.entry.is_conflicted() {
            return Err(Refusal::Conflicted);
        }
        if base != old.is_live().then_some(old.entry.made_by) {
            return Err(Refusal::Stale);
        }

        if is_folder && !old.is_live() && self.has_other_case(&site, id) {
            let new = self.add_folder(op, &site, id, old.entry.place(), &item.attributes);
            self.end_purge_by_restoring(op.caller, project, id);
            return Ok(Verdict::Committed { file: new.entry.id });
        }
        if let Some(deletion) = old.deleted.as_ref().filter(|_| is_folder) {
            self.tables.put_row(&keys::undone_deletion(id), deletion);
        }
        let folder = self.revive_quietly(op, &site);
        let mut stored = old.clone();
        let mut item = self.item_like(op, VersionKind::Restored(version), &item);
        if is_folder && self.rules >= crate::Rules::Eighth {
            // A project's setting is its admins' latest choice, whichever version comes back.
            item.attributes.patch(&crate::Links::of(&old.entry.attributes).patch());
        }
        self.add_version(&mut stored, item);
        self.settle(op, Some(&old), &mut stored, folder);
        self.count_once(op.id, id, version);
        let detail = format!("{}: version {version}", self.path(&stored.entry));
        self.audit_path(&op.caller.author, "restore", detail, stored.entry.id);
        self.end_purge_by_restoring(op.caller, project, id);
        Ok(Verdict::Committed { file: id })
    }
}
