//! Renames and moves. A rename's base is the place that it starts from.

use super::tables::{ReleasedTree, name_key};
use super::{Op, Replay, Site, Stop};
use rushes_ledger::tree::Stored;
use rushes_ledger::{
    Access, FileId, Hold, Name, NoticeKind, Place, Refusal, TablesMut, Verdict, Version,
    VersionKind,
};

impl<T: TablesMut> Replay<'_, T> {
    pub(super) fn rename(
        &mut self,
        op: &Op,
        file: FileId,
        from: &Place,
        to: &Place,
    ) -> Result<Verdict, Stop> {
        let stored = self.tables.target(file).ok_or(Refusal::NotFound)?;
        let result = self.try_rename(op, &stored, from, to);
        if let Err(Stop::Refused(refusal)) = &result {
            let (author, kind) = (&op.caller.author, NoticeKind::NotMoved(refusal.clone()));
            self.notify(author, &[&author.user], &stored.entry, kind);
        }
        result
    }

    fn try_rename(
        &mut self,
        op: &Op,
        old: &Stored,
        from: &Place,
        to: &Place,
    ) -> Result<Verdict, Stop> {
        let entry = &old.entry;
        op.caller.require(Access::Editor, self.project(entry))?;
        self.require_project_control(op, old)?;
        if !old.is_live() {
            return Err(Refusal::NotFound.into());
        }
        let site = self.site(to.folder)?;
        if site.folder() == entry.parent && to.name == entry.name {
            return Ok(Verdict::Committed { file: entry.id });
        }
        op.caller.require(Access::Editor, site.project(entry.id, entry.is_folder()))?;
        let start = self.site(from.folder).ok().map(|site| site.folder());
        if start != Some(entry.parent) || name_key(&from.name) != name_key(&entry.name) {
            return Err(Refusal::Moved.into());
        }
        if entry.is_conflicted() {
            return Err(Refusal::Conflicted.into());
        }
        if site.ancestors.contains(&entry.id) {
            return Err(Refusal::Cycle.into());
        }
        self.require_movable(op, old, &site, &to.name)?;

        match self.occupant(&site, &to.name).filter(|other| other.entry.id != entry.id) {
            Some(other) if other.entry.is_folder() || entry.is_folder() => {
                Err(Refusal::NameTaken.into())
            }
            Some(other) => self.merge_into(op, old, &other),
            None => {
                let mut stored = old.clone();
                stored.entry.parent = self.revive(op, &site);
                stored.entry.name = to.name.clone();
                self.store(Some(old), &stored);
                Ok(Verdict::Committed { file: entry.id })
            }
        }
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

    /// Two people gave different files one name, which is the same as both creating it.
    fn merge_into(&mut self, op: &Op, source: &Stored, other: &Stored) -> Result<Verdict, Stop> {
        self.require_unreserved_file(op.caller, &other.entry).map_err(Hold::Reserved)?;
        self.require_room_for_side(op, other, None)?;
        let (content, attributes) = (source.entry.content.clone(), source.entry.attributes.clone());
        let item = self.item(op, VersionKind::Saved, Some(content), &attributes);
        // Under the source's own operation, so that saves based on it carry this side on.
        let item = Version { op: source.entry.made_by, ..item };
        self.trash(op, source, Some(other.entry.id));
        Ok(self.save_over(op, other, None, item))
    }
}
