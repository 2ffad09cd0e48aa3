//! Moving files and folders. A move's base is the name that it starts from.

use super::backups::backed_up;
use super::conflicts::{is_last_content, shown_again};
use super::folders::Site;
use super::{Op, Step, Stop};
use crate::limits::MAX_PAGE_ITEMS;
use crate::rows::Rows;
use crate::tree::{Departed, Stored, Tree};
use crate::{
    Access, Base, Cursor, FileId, Hold, Name, NoticeKind, OpId, Place, Purpose, Put, Refusal,
    Renumbering, Reservation, Seen, Submission, TablesMut, Verdict, Version, VersionKind, keys,
};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn move_file(
        &mut self,
        op: &Op,
        from: &Seen,
        to: &Place,
        is_render: bool,
        sent: &Submission,
    ) -> Result<Verdict, Stop> {
        let (start, site) = (self.site(from.at.folder)?, self.site(to.folder)?);
        op.caller.require(Access::Viewer, start.file_project())?;
        let found = self.find_seen(&start, &from.at, from.version);
        let found =
            found.filter(|(stored, seen)| self.may_have_seen(op, &start, &from.at, stored, seen));
        let Some((stored, seen)) = found else {
            self.tell_of_lost_source(op, &start, &from.at, Refusal::Moved);
            return Err(Refusal::Moved.into());
        };
        // A claim's rename takes no frame along, and a deleted frame's takes no claim.
        let is_claim = |purpose| purpose == Purpose::Placeholder;
        if is_claim(seen.purpose) != is_claim(stored.entry.purpose) {
            self.tell_of_lost_source(op, &start, &from.at, Refusal::Stale);
            return Ok(Verdict::Done);
        }
        let seen = self.as_known_to_mover(sent, &stored, seen, &site);
        let result = match (refused_by(sent), self.file_at(&site, &to.name)) {
            _ if !op.caller.may(Access::Viewer, site.file_project()) => {
                Err(Refusal::NotFound.into())
            }
            (Some(reservation), _) => Err(Refusal::Reserved(reservation).into()),
            _ if self.is_at(&stored, &start, &from.at.name)
                && self.has_left_path(sent, &stored, Some(to)) =>
            {
                Err(Refusal::Moved.into())
            }
            (_, Some(other)) if other.entry.id != stored.entry.id => {
                let over_backup = backed_up(from, to)
                    .and_then(|of| self.base_over_backup(&site, &other, &of.at, Base::Nothing));
                self.collide(
                    op,
                    from,
                    &other,
                    &seen,
                    (&to.name, over_backup.unwrap_or(Base::Nothing)),
                )
            }
            // Someone else has made the same move.
            (_, Some(_)) if !self.is_at(&stored, &start, &from.at.name) => {
                Ok(Verdict::Committed { file: stored.entry.id })
            }
            (_, None)
                if self.is_late_creation(op, &stored, from)
                    && self.is_at(&stored, &start, &from.at.name) =>
            {
                self.save_late_as(op, from, &seen, &site, to)
            }
            (_, None)
                if (self.leaves_twins(op, &stored, from)
                    || self.is_dropped_twin(op, &stored, &seen))
                    && self.is_at(&stored, &start, &from.at.name) =>
            {
                self.move_twin(op, (from, &stored), &seen, (&site, to))
            }
            (_, None)
                if self.is_at(&stored, &start, &from.at.name)
                    && self.would_share_unseen(op, sent, (&stored, &seen), &site) =>
            {
                self.require_move(op, sent, &stored, &from.at, (&site, &to.name))
                    .and_then(|_| self.share_only(op, (from, &stored), &seen, (&site, to)))
            }
            _ => {
                let mut moved = stored.clone();
                moved.entry.purpose = match stored.entry.purpose {
                    kept if kept == Purpose::Placeholder || kept.is_of_content() => kept,
                    _ if is_render && stored.entry.made_by == from.version => Purpose::Render,
                    _ => Purpose::Edit,
                };
                let outdated = self.outdated_base_of_move(op, sent, &site, to, &seen);
                let is_moving = self.is_at(&stored, &start, &from.at.name);
                match (self.move_stored(op, sent, moved, &from.at, (&site, &to.name)), outdated) {
                    (Ok(moved), Some(base)) => {
                        Ok(self.succeed(op, to, to.folder, base, false).unwrap_or(moved))
                    }
                    (Ok(moved), None) if is_moving => {
                        self.tell_if_newer(op, sent, &stored, &seen);
                        Ok(moved)
                    }
                    (result, _) => result,
                }
            }
        };
        // The mover's later saves are addressed to a name that the file never got. Anyone in
        // that project could be shown the version, so it must be of that project.
        if matches!(result, Err(Stop::Refused(_)))
            && start.file_project() == site.file_project()
            && op.caller.may(Access::Editor, site.file_project())
        {
            let to = Place { folder: site.folder(), name: to.name.clone() };
            self.lead(&to, Departed { version: seen.number, ..Departed::of(&stored.entry) });
        }
        // A repeat of another's move tells no owner, so it must not make their work a backup.
        if let (Ok(Verdict::Committed { .. }), Some(of)) = (&result, backed_up(from, to))
            && (self.rules < crate::Rules::Seventh || !self.is_at(&stored, &site, &to.name))
        {
            self.note_backup(&site, &to.name, &of.at, from.version);
        }
        if let Err(Stop::Refused(refusal)) = &result
            && self.rules >= crate::Rules::Ninth
            && !op.caller.may(Access::Viewer, self.project(&stored.entry))
        {
            self.tell_of_lost_source(op, &start, &from.at, refusal.clone());
        }
        self.tell_if_refused(op, &stored, Some(from.version), result)
    }

    /// Set if moving `seen` to `to` may be a save there that has missed an edit.
    fn outdated_base_of_move(
        &self,
        op: &Op,
        sent: &Submission,
        site: &Site,
        to: &Place,
        seen: &Version,
    ) -> Option<OpId> {
        let Renumbering { base, has_kept_file } =
            sent.renumbering.filter(|_| self.rules >= crate::Rules::Seventh)?;
        let last = self.last_at(site, to).filter(|it| it.version.op != base)?;
        // Otherwise it is another of the sender's own files, which a renumbering had put there.
        let is_edit = last.version.author.machine != op.caller.author.machine
            || self.tables.version_made_by(&last.file, base).is_some();
        let is_neighbour = has_kept_file && seen.committed < last.version.committed;
        (is_edit && !is_neighbour).then_some(base)
    }

    /// `old` has been moved. Whoever approves or delivers a file so means the version that they had.
    fn tell_if_newer(&mut self, op: &Op, sent: &Submission, old: &Stored, seen: &Version) {
        let entry = &old.entry;
        if self.rules >= crate::Rules::Seventh
            && entry.version > seen.number
            && entry.author.machine != op.caller.author.machine
            && seen.content.as_ref() != Some(&entry.content)
            && let Some(moved) = self.tables.stored(entry.id)
        {
            self.tell_sender_of_part(op, sent, &moved, NoticeKind::MovedNewer);
        }
    }

    pub(super) fn move_folder(
        &mut self,
        op: &Op,
        folder: FileId,
        from: &Place,
        to: &Place,
        sent: &Submission,
    ) -> Result<Verdict, Stop> {
        let stored = self.tables.stored(folder).filter(|stored| stored.entry.is_folder());
        let stored = stored.ok_or(Refusal::NotFound)?;
        op.caller.require(Access::Viewer, self.project(&stored.entry))?;
        let result = self.site(to.folder).and_then(|site| {
            self.require_project_control(op, &stored)?;
            if let Some(reservation) = refused_by(sent) {
                return Err(Refusal::Reserved(reservation).into());
            }
            let is_alias = |id: &FileId| {
                *id != stored.entry.id
                    && self.tables.stored(*id).is_some_and(|it| it.entry.id == stored.entry.id)
            };
            if sent.ancestors.iter().chain([&folder]).any(is_alias)
                && self.has_others_work(op, &stored)
            {
                return Err(Refusal::NotEmpty.into());
            }
            if stored.entry.place() != *to && self.has_left_path(sent, &stored, Some(to)) {
                return Err(Refusal::Moved.into());
            }
            self.move_stored(op, sent, stored.clone(), from, (&site, &to.name))
        });
        self.tell_if_refused(op, &stored, None, result)
    }

    /// Whoever made a folder that then merged with a colleague's has not seen what that one holds.
    fn has_others_work(&self, op: &Op, folder: &Stored) -> bool {
        let children = keys::children(folder.entry.id);
        let page = self.tables.rows::<Stored>(&children, &Cursor::default(), MAX_PAGE_ITEMS);
        let is_others = |it: &Stored| it.entry.author.machine != op.caller.author.machine;
        page.next.is_some() || page.items.iter().any(is_others)
    }

    /// What the sender saw is not to be found, so the notice is about the name that it had.
    fn tell_of_lost_source(&mut self, op: &Op, site: &Site, at: &Place, refusal: Refusal) {
        if self.rules >= crate::Rules::Seventh {
            self.tell_of_name(op, site, at, NoticeKind::NotMoved(refusal));
        }
    }

    pub(super) fn tell_of_name(&mut self, op: &Op, site: &Site, at: &Place, kind: NoticeKind) {
        let id = self.file_at(site, &at.name).map_or(site.folder(), |it| it.entry.id);
        let named = self.blank(op, id, Place { folder: site.folder(), name: at.name.clone() });
        self.tell_sender(op, &named, kind);
    }

    fn tell_if_refused(
        &mut self,
        op: &Op,
        stored: &Stored,
        seen: Option<OpId>,
        result: Result<Verdict, Stop>,
    ) -> Result<Verdict, Stop> {
        if let Err(Stop::Refused(refusal)) = &result {
            self.tell_sender(op, stored, NoticeKind::NotMoved(refusal.clone()));
            self.note_unmoved(op, &stored.entry, seen);
        }
        result
    }

    /// Returns whether there is anything to do.
    fn require_move(
        &mut self,
        op: &Op,
        sent: &Submission,
        old: &Stored,
        from: &Place,
        (site, name): (&Site, &Name),
    ) -> Result<bool, Stop> {
        let entry = &old.entry;
        op.caller.require(Access::Editor, self.project(entry))?;
        if !old.is_live() {
            return Err(Refusal::NotFound.into());
        }
        if site.folder() == entry.parent && *name == entry.name {
            return Ok(false);
        }
        op.caller.require(Access::Editor, site.project(entry.id, entry.is_folder()))?;
        if !self.site(from.folder).is_ok_and(|start| self.is_at(old, &start, &from.name)) {
            return Err(Refusal::Moved.into());
        }
        if op.is_late {
            return Err(Refusal::ReservationEnded.into());
        }
        if entry.is_conflicted() {
            return Err(Refusal::Conflicted.into());
        }
        if site.ancestors.contains(&entry.id) {
            return Err(Refusal::Cycle.into());
        }
        if entry.is_folder() {
            self.require_depth(entry, site.ancestors.len())?;
            self.require_same_case(old, site)?;
        }
        self.require_meant_crossing(sent, old, site)?;
        self.require_movable(op, old, site, name)?;
        self.require_own_name(site.folder(), name)?;
        Ok(true)
    }

    fn move_stored(
        &mut self,
        op: &Op,
        sent: &Submission,
        old: Stored,
        from: &Place,
        (site, name): (&Site, &Name),
    ) -> Result<Verdict, Stop> {
        let entry = &old.entry;
        if !self.require_move(op, sent, &old, from, (site, name))? {
            return Ok(Verdict::Committed { file: entry.id });
        }
        let replaces = sent.replaces_folder.filter(|_| entry.is_folder());
        if let Some(other) = self.occupant(site, name).filter(|it| it.entry.id != entry.id) {
            let is_empty = self.tables.first::<Stored>(&keys::children(other.entry.id)).is_none();
            if replaces != Some(other.entry.id) || !other.entry.is_folder() || !is_empty {
                return Err(Refusal::NameTaken.into());
            }
            self.trash_folder(op, &other, Some(op.id))?;
        }

        let mut stored = old.clone();
        (stored.entry.parent, stored.entry.name) = (self.revive(op, site), name.clone());
        if !entry.is_folder() {
            self.vacate(op, &old);
        } else if self.project(entry) != site.project(entry.id, true)
            || (entry.parent == FileId::ROOT && !op.caller.user.may_create_projects())
        {
            self.note_former_place(entry.id, entry.place());
        }
        if entry.is_folder() && entry.parent != FileId::ROOT && stored.entry.parent == FileId::ROOT
        {
            stored.entry.author = op.caller.author.clone();
        }
        self.store(Some(&old), &stored);
        Ok(Verdict::Committed { file: entry.id })
    }

    /// Whether `op` is late, and all that there is of the file is the sender's own side.
    fn is_late_creation(&self, op: &Op, stored: &Stored, from: &Seen) -> bool {
        self.rules >= crate::Rules::Seventh
            && op.is_late
            && is_last_content(op, stored, Some(from.version))
    }

    /// Such a side goes to its new name, so that keeping it gives what its sender had.
    fn save_late_as(
        &mut self,
        op: &Op,
        from: &Seen,
        seen: &Version,
        site: &Site,
        to: &Place,
    ) -> Result<Verdict, Stop> {
        op.caller.require(Access::Editor, site.file_project())?;
        let content = seen.content.clone().ok_or(Refusal::NotFound)?;
        let id = FileId::new(op.id.incarnation, op.id.sequence);
        let put = Put::new(id, Base::Nothing, to.clone(), content, seen.attributes.clone());
        self.require_free(op, site, &put, None)?;
        self.require_clearable(op, from)?;
        let item = self.item_like(op, VersionKind::Saved, seen);
        let verdict = self.put_afresh(
            op,
            site,
            &put,
            None,
            Version { op: seen.op, purpose: seen.purpose, ..item },
        );
        self.clear_unchecked(op, from);
        Ok(verdict)
    }

    /// Two people gave different files one name, which is the same as both creating it.
    fn collide(
        &mut self,
        op: &Op,
        from: &Seen,
        other: &Stored,
        seen: &Version,
        at: (&Name, Base),
    ) -> Result<Verdict, Stop> {
        op.caller.require(Access::Editor, self.project(&other.entry))?;
        if seen.expired.is_some() {
            return Err(Refusal::NameTaken.into());
        }
        self.require_changeable(op, other, None)?;
        self.require_clearable(op, from)?;
        let item = self.item_like(op, VersionKind::Saved, seen);
        // Under the version's own operation, so that saves based on it carry this side on. That
        // may have left a deletion here, and a resolve tells sides apart by their operations.
        let is_taken = other.entry.sides.iter().any(|it| it.op == seen.op && it.content.is_none());
        let item =
            Version { op: if is_taken { op.id } else { seen.op }, purpose: seen.purpose, ..item };
        let earlier = self.tables.version_made_by(other, item.op);
        let item = Version { kind: earlier.map_or(item.kind, |it| shown_again(it).kind), ..item };
        let verdict = self.put_over(op, other, at, item, None);
        self.clear_unchecked(op, from);
        Ok(verdict)
    }

    /// A move inside someone else's scope waits like any write there. One that would change what
    /// a scope covers is refused, and so is one that would put a scope inside another.
    fn require_movable(
        &mut self,
        op: &Op,
        stored: &Stored,
        site: &Site,
        name: &Name,
    ) -> Result<(), Stop> {
        let (id, caller) = (stored.entry.id, op.caller);
        let leaving = self.require_unreserved_file(caller, &stored.entry).err();
        let entering = self
            .reservations_over(site.ancestors.iter().copied())
            .chain(self.vacated_reservation(site.folder(), name))
            .chain(self.reservations_through(site.folder(), name, &stored.entry))
            .last();
        if let Some(reservation) = leaving {
            return Err(match entering {
                Some(same) if same == *reservation => Hold::Reserved(reservation).into(),
                _ => Refusal::Reserved(reservation).into(),
            });
        }
        self.require_nothing_reserved_below(caller, id)?;
        match entering {
            Some(reservation)
                if reservation.holder.machine != caller.author.machine
                    || !self.reservations_within(id).is_empty() =>
            {
                Err(Refusal::Reserved(Box::new(reservation)).into())
            }
            _ => Ok(()),
        }
    }
}

fn refused_by(sent: &Submission) -> Option<Box<Reservation>> {
    sent.resent.as_ref()?.refused_by.clone()
}
