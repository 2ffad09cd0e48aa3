//! What a hub that had lost history told workstations of the things that they remembered.

use rushes_format::{MachineId, Role};

use super::keys;
use super::order::PRESENCE;
use crate::access::{Caller, member};
use crate::apply::{Step, invalid};
use crate::limits::{MAX_LISTED_IDS, MAX_RESERVATION_TERM, MAX_RESERVATIONS};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Age, Audience, Deed, Fate, FileId, Member, News, OpId, Recollection, Refusal,
    Reservation, ReservationId, TablesMut, Time, Trace, Verdict,
};

use crate::apply::recovery::Recovery;

impl<T: TablesMut> Step<'_, T> {
    pub(in crate::apply) fn note_end_of(
        &mut self,
        id: ReservationId,
        holder: MachineId,
        until: Time,
    ) {
        if self.is_fifth() {
            self.tables.put_row(&keys::ended_reservation(id, holder), &until);
        }
    }

    /// Others may still honour a grant that the hub has lost.
    pub(in crate::apply) fn note_release_of_lost(&mut self, caller: &Caller, id: ReservationId) {
        if self.reservation(id).is_none() && id.0 < self.recovery().first_new_reservation {
            self.note_end_of(id, caller.author.machine, Time::NEVER);
        }
    }

    /// One that has only run out may have had an extension, which the hub has lost.
    pub(in crate::apply) fn note_ending(&mut self, it: &Reservation) {
        let until = if it.until <= self.now() { it.until } else { Time::NEVER };
        self.note_end_of(it.id, it.holder.machine, until);
    }

    pub(in crate::apply) fn give_up_recovery(&mut self, caller: &Caller) -> Result<(), Refusal> {
        caller.require_admin()?;
        self.tables.put_row(keys::RECOVERY, &Recovery { is_given_up: true, ..self.recovery() });
        self.audit(&caller.author, "give-up", "on the changes that have not come back".into());
        self.announce_giving_up();
        Ok(())
    }

    /// Call it before `machine` is revoked.
    pub(in crate::apply) fn note_revoking(&mut self, caller: &Caller, machine: MachineId) {
        let is_live = |it: Member| it.role == Role::Workstation && it.revoked.is_none();
        let recovery = self.recovery();
        if self.is_fifth()
            && recovery.began != Time::ZERO
            && caller.require_admin().is_ok()
            && member(self.tables, machine).is_some_and(is_live)
        {
            self.tables.put_row(keys::RECOVERY, &Recovery { has_revoked: true, ..recovery });
        }
    }

    pub(super) fn announce_giving_up(&mut self) {
        if self.events.iter().all(|it| it.news != News::GivenUp) {
            self.announce(Audience::Everyone, News::GivenUp);
        }
    }

    pub(in crate::apply) fn recall(
        &mut self,
        caller: &Caller,
        all: &[Recollection],
    ) -> Result<Verdict, Refusal> {
        if all.len() > MAX_LISTED_IDS {
            return Err(invalid(format!("{MAX_LISTED_IDS} things can be recalled at once")));
        }
        let is_given_up = self.recovery().is_given_up;
        let is_departure = |it: &Recollection| matches!(it, Recollection::Departure { .. });
        let is_everyone_back =
            all.iter().any(is_departure) && self.those_not_back(PRESENCE).next().is_none();
        let is_deleter_revoked = all.iter().any(is_departure) && self.is_only_the_revoked_awaited();
        let fate = |it| {
            let fate = self.fate(caller, it);
            if fate != Fate::Back {
                self.note_awaited(caller, it);
            }
            match fate {
                Fate::Missing if is_given_up => Fate::Over,
                Fate::Missing if is_deleter_revoked && is_departure(it) => Fate::Over,
                Fate::Missing if is_everyone_back && is_departure(it) => Fate::Unclaimed,
                fate => fate,
            }
        };
        Ok(Verdict::Recalled(all.iter().map(fate).collect()))
    }

    pub(super) fn fate(&mut self, caller: &Caller, recollection: &Recollection) -> Fate {
        match *recollection {
            Recollection::File { file, age, versions } => {
                let stored = self.visible(caller, file);
                // A file in a closed project must not tell how far it has got.
                if stored.is_none() && self.tables.stored(file).is_some() {
                    return age.changed.map_or(Fate::Back, |stamp| self.fate_of(stamp.by));
                }
                let is_back = stored.is_some_and(|it| {
                    self.has_reached(&it, age) || self.has_passed(&it, age, versions)
                });
                match age.changed.map_or(Fate::Missing, |stamp| self.fate_of(stamp.by)) {
                    _ if is_back => Fate::Back,
                    // Its change has returned, and has ended otherwise.
                    Fate::Back => Fate::Over,
                    fate => fate,
                }
            }
            Recollection::Departure { file, age, ref from } => {
                let stored = self.visible(caller, file);
                let is_still_there = |it: &Stored| {
                    let now = it.entry.age();
                    let has_gone_on =
                        now.is_later(age) || (!now.is_same(age) && self.is_since(now, age));
                    it.is_live() && it.entry.place() == *from && !has_gone_on
                };
                match age.changed.map_or(Fate::Back, |stamp| self.fate_of(stamp.by)) {
                    Fate::Back if stored.as_ref().is_some_and(is_still_there) => {
                        if self.has_survived(file) { Fate::Over } else { Fate::Missing }
                    }
                    fate => fate,
                }
            }
            Recollection::Reservation {
                id, scope, ref ancestors, granted, until, holder, ..
            } => {
                let ended: Option<Time> = self.tables.row(&keys::ended_reservation(id, holder));
                let active = self.reservation(id).filter(|it| it.holder.machine == holder);
                if active.as_ref().is_some_and(|it| self.visible(caller, it.scope).is_none()) {
                    // The sender would never hear of its end.
                    Fate::Over
                } else if active.is_some_and(|it| it.until >= until) {
                    self.note_way(caller, id, ancestors);
                    Fate::Back
                } else if until <= self.now() || ended >= Some(until) {
                    Fate::Over
                } else if holder == caller.author.machine {
                    self.grant_again(caller, id, scope, ancestors, granted, until)
                } else {
                    Fate::Missing
                }
            }
            Recollection::Operation(op) => {
                let is_known = self.has_decided(Deed { machine: caller.author.machine, op });
                if is_known { Fate::Back } else { Fate::Over }
            }
            Recollection::Command(op) => match (Deed { machine: caller.author.machine, op }) {
                // One that was refused, or taken back, has a verdict and no trace.
                deed if self.tables.get(&keys::trace(deed.machine, op)).is_some() => Fate::Back,
                deed if self.has_decided(deed) => Fate::Over,
                deed if self.is_wanted(deed) => Fate::Wanted,
                _ => Fate::Missing,
            },
            Recollection::Dropped { op, sent_at } => {
                let Recovery { index, is_given_up, .. } = self.recovery();
                let dropped = keys::dropped(caller.author.machine, op);
                match self.fate(caller, &Recollection::Command(op)) {
                    // A lone replica may have lost it, and not know yet that it has lost anything.
                    Fate::Missing if !is_given_up && self.tables.get(&dropped).is_none() => {
                        self.tables.put_row(&dropped, &());
                        Fate::Missing
                    }
                    Fate::Missing if index <= sent_at || is_given_up => {
                        let key = keys::verdict(caller.author.machine, op);
                        self.tables.put_row(&key, &Verdict::Done);
                        Fate::Over
                    }
                    fate => fate,
                }
            }
            Recollection::Choice { op, file, side } => {
                match self.fate(caller, &Recollection::Command(op)) {
                    Fate::Missing if self.awaits_deletion_by(caller, file, side) => Fate::Wanted,
                    fate => fate,
                }
            }
        }
    }

    /// Whether the file is as it was at `age`, or has gone on from there.
    fn has_reached(&self, stored: &Stored, age: Age) -> bool {
        let had_content = || {
            let mut history = self.tables.history_backwards(stored);
            stored.entry.is_folder()
                || [OpId::NONE, stored.entry.made_by].contains(&age.made_by)
                || history.any(|it| it.op == age.made_by && it.kind.took_effect())
        };
        let now = stored.entry.age();
        !now.may_be_behind(age)
            || ((age.changed.is_none() || self.is_since(now, age)) && had_content())
    }

    /// Whether the file has later content, which the lost history cannot have had before `age`:
    /// its `versions` leave no number for that.
    fn has_passed(&self, stored: &Stored, age: Age, versions: u64) -> bool {
        let (now, mut history) = (stored.entry.age(), self.tables.history_backwards(stored));
        now.made_by != age.made_by
            && !now.is_behind(age)
            && history.find(|it| it.committed < age.committed).map(|it| it.number + 1)
                == Some(versions)
    }

    /// Whether the change that left `seen` is back, and no later than `now`. It may count at another
    /// time than it did, and under a slow clock at an earlier one.
    fn is_since(&self, now: Age, seen: Age) -> bool {
        let key = seen.changed.map(|stamp| keys::trace(stamp.by.machine, stamp.by.op));
        key.and_then(|key| self.tables.row::<Trace>(&key)).is_some_and(|it| it.time <= now.time())
    }

    fn fate_of(&self, deed: Deed) -> Fate {
        match member(self.tables, deed.machine) {
            _ if self.has_decided(deed) => Fate::Back,
            Some(author) if author.revoked.is_some() || author.user.is_none() => Fate::Over,
            _ => Fate::Missing,
        }
    }

    pub(super) fn visible(&mut self, caller: &Caller, file: FileId) -> Option<Stored> {
        self.tables.stored(file).filter(|it| caller.may(Access::Viewer, self.project(&it.entry)))
    }

    fn grant_again(
        &mut self,
        caller: &Caller,
        id: ReservationId,
        scope: FileId,
        ancestors: &[FileId],
        granted: Time,
        until: Time,
    ) -> Fate {
        let Some(Stored { entry, .. }) = self.tables.stored(scope) else { return Fate::Missing };
        let lineage = self.lineage(entry.parent);
        let mut others = self.reservations_within(entry.id);
        others.extend(self.reservations_over(lineage.ids.iter().copied()));
        others.retain(|it| it.id != id);
        let shorter = self.reservation(id);
        let is_possible = caller.may(Access::Editor, lineage.project_of(&entry))
            && granted < until
            && id.0 <= self.highest_number()
            && until <= self.now() + MAX_RESERVATION_TERM
            && self.head.totals.reservations < MAX_RESERVATIONS
            && shorter.as_ref().is_none_or(|it| it.holder.machine == caller.author.machine);
        if !is_possible {
            return Fate::Over;
        }
        // They may overlap only until a lost move is back.
        let is_displaced = |it: &Reservation| self.tables.get(&keys::recalled_way(it.id)).is_some();
        if others.iter().any(|other| lineage.ids != ancestors || is_displaced(other)) {
            return Fate::Missing;
        }
        // Two never overlapped, so one with a lower number had ended before this one was granted,
        // or had been moved away. Then its holder takes it back.
        let first_new = self.recovery().first_new_reservation;
        if others.iter().any(|other| other.id > id || id.0 >= first_new) {
            self.note_end_of(id, caller.author.machine, Time::NEVER);
            return Fate::Over;
        }
        for other in others {
            let (id, holder) = (other.id, other.holder.machine);
            self.end_reservation(other);
            self.note_end_of(id, holder, Time::ZERO);
        }
        shorter.iter().for_each(|shorter| self.unindex(shorter));
        self.head.last_reservation = self.head.last_reservation.max(id.0);
        let reservation = Reservation {
            id,
            scope: entry.id,
            ancestors: lineage.ids.clone(),
            path: lineage.path_of(&entry),
            holder: caller.author.clone(),
            granted_index: self.head.position.index,
            granted,
            until,
            seal: None,
        };
        // Its shorter term may have run out as this entry began.
        self.events.retain(|event| !matches!(&event.news, News::ReservationEnded(it) if it.id == id && it.holder.machine == caller.author.machine));
        self.index(&reservation);
        self.note_way(caller, id, ancestors);
        self.audit(&caller.author, "reserve", format!("{} until {until}", reservation.path));
        Fate::Back
    }

    /// Its holder had it under `ancestors`. If the hub has it elsewhere, a lost move is to come.
    fn note_way(&mut self, caller: &Caller, id: ReservationId, ancestors: &[FileId]) {
        let own = self.reservation(id).filter(|it| it.holder.machine == caller.author.machine);
        if own.is_some_and(|it| it.ancestors != ancestors) {
            self.tables.put_row(&keys::recalled_way(id), &ancestors);
        }
    }

    pub(in crate::apply) fn note_if_in_place(&mut self, reservation: &Reservation) {
        let key = keys::recalled_way(reservation.id);
        if self.tables.row::<Vec<FileId>>(&key).is_some_and(|way| way == reservation.ancestors) {
            self.tables.delete(&key);
        }
    }
}
