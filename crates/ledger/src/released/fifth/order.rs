//! The order of operations across workstations, kept so that it can be repeated.
//!
//! Each name has a mark: the last operation there. A verdict tells its author which marks the
//! operation met. After the hub has lost history the author sends that back, and the operation waits
//! until those have returned. It then counts at its old time, so that it ends exactly as it did.

use std::collections::BTreeSet;
use std::time::Duration;

use super::keys;
use crate::access::{Caller, member};
use crate::apply::Step;
use crate::apply::waiting::{places, subject};
use crate::limits::MAX_LISTED_IDS;
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Change, Deed, Digest, Entry, FileId, Hold, Name, Patience, Place, Purpose, Resent,
    Reservation, Stamp, Submission, TablesMut, Time, Trace,
};

/// A machine that is sending its changes again is heard from far more often than this.
pub(super) const PRESENCE: Duration = Duration::from_secs(60);

/// The operation in hand.
pub(in crate::apply) struct Footprint {
    stamp: Stamp,
    /// The marks that it takes over.
    changes: BTreeSet<keys::Key>,
    /// Its machine's marks in the folders that it takes something from, or reaches by name. They order
    /// only a later deletion or move of the folder, so another that has come first has not overtaken it.
    in_folders: BTreeSet<keys::Key>,
    /// The marks that it only depends on.
    meets: BTreeSet<Deed>,
    has_given_up: bool,
    /// A lost history had it, and as far as is known it has met the same here.
    is_in_order: bool,
    /// It stamps even what it leaves as it was.
    has_failed: bool,
    /// Colleagues' reservations with lower numbers do not bind it.
    first_binding: u64,
    /// When a lost history had it, at the latest.
    first_time: Option<Time>,
    /// The latest time here of an operation that it followed, and whose own first time is unknown.
    pub follows_undated: Option<Time>,
}

impl<T: TablesMut> Step<'_, T> {
    /// Holds an operation that is sent again before one that it followed.
    pub(super) fn await_predecessors(
        &mut self,
        caller: &Caller,
        resent: &Resent,
    ) -> Result<(), Hold> {
        let (sender, now) = (caller.author.machine, self.now());
        self.tables.put_row(&keys::resending(sender), &now);
        if self.recovery().is_given_up {
            return Ok(());
        }
        resent.trace.follows.iter().for_each(|earlier| self.want(*earlier));
        for earlier in resent.trace.follows.iter().filter(|it| !self.has_decided(**it)) {
            let author = member(self.tables, earlier.machine);
            let heard: Option<Time> = self.tables.row(&keys::resending(earlier.machine));
            let is_awaited = match resent.waits_for {
                Patience::Everyone => true,
                Patience::ThoseBack => {
                    earlier.machine != sender && heard.is_some_and(|at| now.since(at) < PRESENCE)
                }
                Patience::Nobody => false,
            };
            if is_awaited && author.as_ref().is_none_or(|it| it.revoked.is_none()) {
                let name = author.map_or("a machine that must join again".into(), |it| it.name);
                return Err(Hold::Awaits(name));
            }
        }
        Ok(())
    }

    pub(super) fn has_decided(&self, deed: Deed) -> bool {
        self.tables.get(&keys::verdict(deed.machine, deed.op)).is_some()
    }

    /// Call it before the operation changes anything.
    pub(super) fn begin_footprint(&mut self, caller: &Caller, submission: &Submission) {
        let by = Deed { machine: caller.author.machine, op: submission.operation.id };
        let change = &submission.operation.change;
        let (mut names, mut folders) = (Vec::new(), BTreeSet::new());
        let own = subject(change).and_then(|id| self.tables.stored(id)).map(|it| it.entry.place());
        let gone = self.places_gone_to(caller, change);
        for place in places(change).chain(&own).chain(&gone) {
            names.push((place.folder, &place.name));
            folders.insert(place.folder);
        }
        let mut meets = Vec::new();
        match change {
            Change::Put(put) => {
                names.extend(put.replaced.map(|old| (old, &put.at.name)));
                folders.extend(put.replaced);
                names.extend(put.backup_of.iter().map(|it| (it.at.folder, &it.at.name)));
            }
            Change::Succeed { at, replaced, .. } => {
                names.push((*replaced, &at.name));
                folders.insert(*replaced);
            }
            // Two moves of folders can each be legal only after the other.
            Change::MoveFolder { folder, to, .. } => {
                folders.extend(&self.lineage(to.folder).ids);
                if self.may_mark_in(caller, *folder) {
                    let folder = self.lineage(*folder).ids.last().copied().unwrap_or(*folder);
                    meets.extend(self.tables.all::<Stamp>(&keys::heir_marks(folder)));
                }
            }
            Change::DeleteFolder { folder, .. } if self.may_mark_in(caller, *folder) => {
                let folder = self.lineage(*folder).ids.last().copied().unwrap_or(*folder);
                meets.extend(self.tables.all::<Stamp>(&keys::removal_marks(folder)));
            }
            _ => {}
        }
        // What is meant for a folder in the trash goes to the one that has taken its path.
        let mut heirs = Vec::new();
        for folder in folders.clone() {
            let Ok(site) = self.site(folder) else { continue };
            let (heir, own) = (site.folder(), self.lineage(folder));
            heirs.extend(site.ancestors.into_iter().filter(|it| !own.ids.contains(it)));
            if heir != folder {
                let here = names.iter().filter(|it| it.0 == folder).map(|it| (heir, it.1));
                names.extend(Vec::from_iter(here));
                folders.insert(heir);
            }
        }
        // A mark tells that its name was used, and makes colleagues wait for its author.
        names.retain(|&(folder, name)| self.may_mark_at(caller, folder, name));
        folders.retain(|&folder| self.may_mark_in(caller, folder));
        heirs.retain(|&folder| self.may_mark_in(caller, folder));
        let makers = names.iter().filter_map(|&(folder, name)| self.maker_at(folder, name));
        let makers = Vec::from_iter(makers);
        let changes = names.into_iter().map(|(folder, name)| self.mark_at(folder, name)).collect();
        for folder in folders {
            let lineage = self.lineage(folder);
            let above = lineage.ids.iter().rev().nth(1).copied().unwrap_or(FileId::ROOT);
            let key = lineage.names.last().map(|name| keys::mark(above, name));
            meets.extend(key.and_then(|key| self.tables.row::<Stamp>(&key)));
        }

        let (mut time, mut has_given_up) = (self.now(), false);
        let mut is_in_order = self.is_wanted(by);
        if let Some(Resent { trace, .. }) = submission.resent.as_deref() {
            has_given_up = trace.follows.iter().any(|it| !self.has_decided(*it));
            let marks = self.marks(&changes);
            is_in_order = !has_given_up && marks.iter().all(|it| trace.follows.contains(&it.by));
            if is_in_order {
                // One of these may have been overtaken, and a marker must stay behind it.
                let after = submission.after.iter().map(|op| keys::trace(by.machine, *op));
                let after = after.filter_map(|key| self.tables.row::<Trace>(&key));
                let times = marks.iter().map(|it| it.time).chain(after.map(|it| it.time));
                time = times.fold(trace.time, Time::max).min(time);
            }
        }
        let meets = meets.into_iter().map(|it| it.by).chain(makers).collect();
        let answered = submission.resent.as_ref().filter(|it| it.was_answered());
        // No seal vouches for an untraced one, so it is believed only where there can be any.
        let was_decided =
            answered.is_some() || (submission.is_untraced && self.recovery().spans_upgrade);
        let first_binding = if was_decided { self.recovery().first_new_reservation } else { 0 };
        let followed = answered.iter().flat_map(|it| &it.trace.follows);
        let followed = followed.filter_map(|it| self.tables.row(&keys::trace(it.machine, it.op)));
        let undated = followed.filter(|it: &Trace| it.first == Some(Time::ZERO));
        let follows_undated = undated.map(|it| it.time).max();
        let first_time = answered.map(|it| &it.trace);
        let first_time =
            first_time.map(|it| it.first.filter(|it| *it != Time::ZERO).unwrap_or(it.time));
        let first = match answered.map(|it| &it.trace) {
            Some(trace) => trace.first.or((time != trace.time).then_some(trace.time)),
            None => (submission.is_repeat || submission.resent.is_some()).then_some(Time::ZERO),
        };
        let stamp = Stamp { time, by, first };
        self.footprint = Some(Footprint {
            stamp,
            changes,
            in_folders: heirs.into_iter().map(|it| keys::heir_mark(it, by.machine)).collect(),
            meets,
            has_given_up,
            is_in_order,
            has_failed: false,
            first_binding,
            first_time,
            follows_undated,
        });
    }

    /// Who left the name's content as it is. The mark may not lead there: a change whose answer is
    /// lost has no trace, and an earlier release left no mark.
    fn maker_at(&mut self, folder: FileId, name: &Name) -> Option<Deed> {
        let mark = self.mark_at(folder, name);
        let is_marked = self.tables.get(&mark).is_some();
        let Some(Stored { entry, .. }) = self.tables.child(folder, name) else {
            return if is_marked { None } else { self.untraced_passer(folder, name) };
        };
        let deed = Deed { machine: entry.author.machine, op: entry.made_by };
        (!entry.is_folder() && self.tables.get(&keys::trace(deed.machine, deed.op)).is_some())
            .then_some(deed)
    }

    /// A change to a version that has left its name goes by what has become of that file.
    fn places_gone_to(&mut self, caller: &Caller, change: &Change) -> Vec<Place> {
        let at = match change {
            Change::Put(put) if put.base.version().is_some() => &put.at,
            Change::Move { from: seen, .. } | Change::SetAttributes { of: seen, .. } => &seen.at,
            _ => return Vec::new(),
        };
        let is_filled = |it: Stored| it.entry.purpose != Purpose::Placeholder;
        let site = self.site(at.folder).ok().filter(|_| self.may_mark_in(caller, at.folder));
        let site = site.filter(|site| !self.file_at(site, &at.name).is_some_and(is_filled));
        let Some(last) = site.and_then(|site| self.last_at(&site, at)) else { return Vec::new() };
        let files = self.tables.stored(last.origin).into_iter().chain([last.file]);
        files.map(|it| it.entry.place()).collect()
    }

    /// The log time at which the operation in hand counts.
    pub(in crate::apply) fn op_time(&self) -> Time {
        self.footprint.as_ref().map_or(self.now(), |it| it.stamp.time)
    }

    /// It may have been sent before, and no answer to it is known.
    pub(super) fn is_undated(&self) -> bool {
        let is_undated = |it: &Footprint| it.stamp.first.is_some() && it.first_time.is_none();
        self.footprint.as_ref().is_some_and(is_undated)
    }

    /// The earliest that any history can have had the operation in hand.
    pub(super) fn earliest_time(&self) -> Time {
        self.footprint.as_ref().and_then(|it| it.stamp.first).unwrap_or(self.op_time())
    }

    /// Whether it is sent again, and first counted before `time`.
    pub(super) fn was_before(&self, time: Time) -> bool {
        self.footprint.as_ref().and_then(|it| it.first_time).is_some_and(|first| first < time)
    }

    pub(super) fn is_returning_in_order(&self) -> bool {
        self.footprint.as_ref().is_some_and(|it| it.is_in_order)
    }

    /// An operation that the lost history had decided came before each of that history's
    /// reservations, or after its end, though the hub may now have them in another order.
    pub(in crate::apply) fn binds(&self, reservation: &Reservation) -> bool {
        self.footprint.as_ref().is_none_or(|it| {
            reservation.id.0 >= it.first_binding
                || reservation.holder.machine == it.stamp.by.machine
        })
    }

    /// Leaves the operation's marks, and records what it followed.
    pub(super) fn leave_marks(
        &mut self,
        caller: &Caller,
        submission: &Submission,
        was_late: bool,
        digest: Option<Digest>,
    ) {
        let Some(Footprint { stamp, changes, in_folders, mut meets, has_given_up, .. }) =
            self.footprint.take()
        else {
            return;
        };
        // What is done through a hub is in no workstation's memory, so nothing may wait for it.
        if member(self.tables, caller.author.machine).is_none_or(|it| it.user.is_none()) {
            return;
        }
        let replaced = BTreeSet::from_iter(self.marks(&changes).into_iter().map(|it| it.by));
        let is_overtaken =
            |first: &Resent| replaced.iter().any(|it| !first.trace.follows.contains(it));
        let is_out_of_order =
            has_given_up || submission.resent.as_deref().is_some_and(is_overtaken);
        meets.extend(self.marks(&in_folders).into_iter().map(|it| it.by));
        let follows = replaced.union(&meets).copied().take(MAX_LISTED_IDS).collect();
        let Stamp { time, first, .. } = stamp;
        let trace = Trace { time, first, follows, was_late, is_out_of_order, digest, seal: None };
        self.tables.put_row(&keys::trace(stamp.by.machine, stamp.by.op), &trace);
        changes.union(&in_folders).for_each(|key| self.tables.put_row(key, &stamp));
    }

    /// The operation in hand was sent again, and is now refused. Workstations that saw it succeed
    /// hide what it removed until that has a later stamp.
    pub(super) fn stamp_survivors(&mut self, caller: &Caller, change: &Change) {
        let Some(footprint) = &mut self.footprint else { return };
        footprint.has_failed = true;
        for stored in self.survivors(caller, change) {
            self.store(Some(&stored), &stored);
        }
    }

    /// What a refused change was meant for.
    pub(super) fn survivors(&mut self, caller: &Caller, change: &Change) -> Vec<Stored> {
        let named = places(change).filter_map(|it| self.tables.child(it.folder, &it.name));
        let ids = Vec::from_iter(named.map(|it| it.entry.id).chain(subject(change)));
        ids.into_iter().filter_map(|id| self.live(caller, id, Access::Editor).ok()).collect()
    }

    /// Whether the operation in hand gets a spare name depends on what is at this one.
    pub(in crate::apply) fn note_name_tried(&mut self, folder: FileId, name: &Name) {
        self.footprint.iter_mut().for_each(|it| _ = it.changes.insert(keys::mark(folder, name)));
    }

    /// `new` as it is to be stored in place of `old`.
    pub(in crate::apply) fn stamped(&mut self, old: Option<&Stored>, new: &Stored) -> Stored {
        let (mut new, earlier) =
            (new.clone(), old.and_then(|old| self.tables.stored(old.entry.id)));
        self.note_undated_followed(new.entry.id);
        let Some(footprint) = &mut self.footprint else { return new };
        let (entry, stamp) = (&new.entry, footprint.stamp);
        footprint.changes.insert(keys::mark(entry.parent, &entry.name));
        if let Some(old) = old.filter(|old| old.is_live()).map(|old| &old.entry) {
            footprint.changes.insert(keys::mark(old.parent, &old.name));
            // The folder's deletion must follow everything that emptied it.
            if !new.is_live() || old.parent != entry.parent {
                footprint.in_folders.insert(keys::removal_mark(old.parent, stamp.by.machine));
            }
        }
        let last = earlier.as_ref().and_then(|it| it.entry.changed);
        new.entry.changed = last;
        let first = first_time(stamp, earlier.as_ref().map(|it| &it.entry), &new.entry);
        let is_same = earlier.is_some_and(|it| it.entry == new.entry && it.deleted == new.deleted);
        if (!is_same || footprint.has_failed) && last.is_none_or(|last| last.by != stamp.by) {
            let least = last.map_or(Time::ZERO, |last| last.time + Duration::from_millis(1));
            new.entry.changed = Some(Stamp { time: stamp.time.max(least), first, ..stamp });
        }
        new
    }

    /// An unknown folder may be made later.
    fn may_mark_in(&mut self, caller: &Caller, folder: FileId) -> bool {
        self.lineage(folder).ids.first().is_none_or(|&project| caller.may(Access::Editor, project))
    }

    fn may_mark_at(&mut self, caller: &Caller, folder: FileId, name: &Name) -> bool {
        if folder != FileId::ROOT {
            return self.may_mark_in(caller, folder);
        }
        let there = self.tables.child(folder, name);
        caller.may(Access::Editor, there.map_or(FileId::ROOT, |it| self.project(&it.entry)))
    }

    fn marks(&self, keys: &BTreeSet<keys::Key>) -> Vec<Stamp> {
        keys.iter().filter_map(|key| self.tables.row(key)).collect()
    }

    /// The id of a folder that has merged leads to the same marks.
    pub(super) fn mark_at(&mut self, folder: FileId, name: &Name) -> keys::Key {
        keys::mark(self.lineage(folder).ids.last().copied().unwrap_or(folder), name)
    }
}

/// See [`Stamp::first`]. Only content that is surely new ends the doubt about what came before.
fn first_time(stamp: Stamp, earlier: Option<&Entry>, new: &Entry) -> Option<Time> {
    let inherited = earlier.and_then(|it| it.changed?.first);
    let own = match stamp.first {
        // If a lost history had it, that was after the content which it has met here.
        Some(Time::ZERO) => inherited.or(earlier.map(|it| it.committed)).or(stamp.first),
        known => known,
    };
    let has_same_content = earlier.is_some_and(|it| it.made_by == new.made_by);
    own.into_iter().chain(inherited.filter(|_| has_same_content)).min()
}
