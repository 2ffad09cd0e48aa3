//! Expired items leave their histories, and a deleted file that has no other leaves the hub.
//!
//! A history keeps its first item, and the one that ended each item that is kept. So every time at
//! which a forgotten item was current falls to one that is marked as expired, and never to a neighbour.

use super::{Horizon, audit, lifetimes};
use crate::apply::forget_removals_of;
use crate::rows::{RawRow, Rows, RowsMut, decode};
use crate::tenure::{Appraiser, is_purged};
use crate::tree::{Departed, Stored, Tree};
use crate::{
    FileId, Needless, Place, Rules, Snapshot, Tables, TablesMut, Tenure, Time, Version, VersionId,
    keys,
};

pub struct Judge {
    pub horizon: Horizon,
    appraiser: Appraiser,
    snapshots: Vec<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Stays,
    /// It stands for those after it that go.
    StaysExpired,
    Goes,
}

impl Judge {
    pub fn new(tables: &impl Tables, rules: Rules, horizon: Horizon) -> Self {
        let snapshots = tables.all::<Snapshot>(keys::SNAPSHOTS).iter().map(|it| it.time).collect();
        Self { horizon, appraiser: Appraiser::new(tables, rules), snapshots }
    }

    pub fn search(&self, tables: &impl Tables, rows: &[RawRow]) -> Vec<(Needless, usize)> {
        let id_of = |(key, _): &RawRow| key[1..].first_chunk().copied().map(FileId);
        let find = |rows: &[RawRow]| {
            let (id, items) = (id_of(rows.get(1)?)?, items_in(rows));
            self.fates(tables, id, &items).filter(|(_, fates)| fates.contains(&Fate::Goes))?;
            Some((Needless::History(VersionId(id, items[0].number), rows.len() as u16), rows.len()))
        };
        rows.chunk_by(|a, b| id_of(a) == id_of(b)).filter_map(find).collect()
    }

    /// Returns the file, if it has gone too.
    pub fn forget(
        &self,
        tables: &mut impl TablesMut,
        VersionId(id, first): VersionId,
        count: u16,
    ) -> Option<Stored> {
        let rows = tables.raw_rows(&keys::histories(id), &keys::history(id, first), count.into());
        let items = items_in(&rows);
        let (file, fates) = self.fates(tables, id, &items)?;
        let judged = || items.iter().zip(fates.iter().copied());
        let staying = judged().filter(|(_, fate)| *fate != Fate::Goes);
        let staying = Vec::from_iter(staying.map(|(item, _)| item.committed));
        for (item, fate) in judged() {
            let key = keys::history(id, item.number);
            if fate == Fate::StaysExpired && item.expired.is_none() {
                let expired = Some(self.horizon.collected_round);
                tables.put_row(&key, &Version { expired, ..item.clone() });
            } else if fate == Fate::Goes {
                tables.delete(&key);
                tables.delete(&keys::thawed(VersionId(id, item.number)));
                if self.appraiser.rules >= Rules::Ninth {
                    tables.delete(&keys::began(VersionId(id, item.number)));
                }
                // The operation that deleted this file may have made a version of another.
                let is_its_own = item.content.is_some() || self.appraiser.rules < Rules::Seventh;
                if is_its_own && tables.get(&keys::recorded_again(item.op)).is_none() {
                    tables.delete(&keys::owners(item.op));
                }
                if !staying.is_empty() && !staying.contains(&item.committed) {
                    audit::note(tables, id, item.committed);
                }
            }
        }
        staying.is_empty().then_some(())?;
        let times = || items.iter().filter(|it| it.kind.took_effect()).map(|it| it.committed);
        let lifetime = times().min().zip(times().max()).unwrap_or_default();
        lifetimes::add(tables, file.entry.parent, lifetime, &self.snapshots);
        forget_file(tables, &file);
        Some(file)
    }

    /// For a stretch of a file's history.
    fn fates(
        &self,
        tables: &impl Tables,
        id: FileId,
        items: &[Version],
    ) -> Option<(Stored, Vec<Fate>)> {
        items.iter().find(|it| it.expired.is_some() || !has_blocks(it))?;
        let file = tables.stored(id).filter(|it| !it.entry.is_folder())?;
        if is_purged(tables, tables.keeper_of(&file)) {
            return None;
        }
        let has_lapsed = |at: usize| self.has_lapsed(tables, &file, &items[at], &items[at + 1..]);
        let lapsed = Vec::from_iter((0..items.len()).map(has_lapsed));
        let deletion = file.deleted.as_ref().map(|it| it.version);
        if deletion.is_some()
            && (items[0].number, items.last()?.number) == (1, file.history_length)
            && items.iter().zip(&lapsed).all(|(it, lapsed)| *lapsed || Some(it.number) == deletion)
            && tables.get(&keys::scope(id)).is_none()
        {
            return Some((file, vec![Fate::Goes; items.len()]));
        }
        let (mut fates, mut stub) = (vec![Fate::Stays; items.len()], None);
        for (at, item) in items.iter().enumerate() {
            let may_go = lapsed[at] && item.number != file.entry.version;
            match stub.filter(|_| may_go) {
                Some(stub) => (fates[stub], fates[at]) = (Fate::StaysExpired, Fate::Goes),
                None if item.kind.took_effect() => stub = may_go.then_some(at),
                None => {}
            }
        }
        Some((file, fates))
    }

    /// An item with no blocks is nothing to the collector, so it is appraised here.
    fn has_lapsed(
        &self,
        tables: &impl Tables,
        file: &Stored,
        item: &Version,
        later: &[Version],
    ) -> bool {
        if item.expired.is_some() || has_blocks(item) {
            return item.expired.is_some_and(|round| round <= self.horizon.collected_round)
                && !(file.is_live() && file.entry.shows(item.number));
        }
        // Restoring a snapshot must know that the file was not there.
        let end = later.iter().find(|it| it.kind.took_effect()).map(|it| it.committed);
        let time = item.committed..=end.unwrap_or(Time::NEVER);
        self.appraiser.tenure_without_blocks(tables, file, item) == Tenure::Due
            && !(item.content.is_none() && self.snapshots.iter().any(|it| time.contains(it)))
    }
}

fn items_in(rows: &[RawRow]) -> Vec<Version> {
    rows.iter().map(|(_, row)| decode(row)).collect()
}

fn has_blocks(item: &Version) -> bool {
    item.content.as_ref().is_some_and(|it| it.blocks().is_some())
}

fn forget_file(tables: &mut impl TablesMut, Stored { entry, .. }: &Stored) {
    forget_places(tables, entry);
    for key in [keys::file, keys::side_ended, keys::lock, keys::arrival] {
        tables.delete(&key(entry.id));
    }
    for prefix in [keys::all_prints, keys::lock_waiters].map(|it| it(entry.id)) {
        tables.raw_rows(&prefix, &[], usize::MAX).iter().for_each(|(key, _)| tables.delete(key));
    }
    audit::note(tables, entry.id, Time::NEVER);
}

/// All that leads from a folder to this deleted entry.
pub fn forget_places(tables: &mut impl TablesMut, entry: &crate::Entry) {
    for place in tables.row(&keys::last_place(entry.id)).into_iter().chain([entry.place()]) {
        forget_at(tables, &place, entry.id);
    }
    tables.delete(&keys::last_place(entry.id));
    tables.delete(&keys::trash(entry.parent, &entry.name, entry.id));
}

/// What a name that `file` once had remembers of it.
fn forget_at(tables: &mut impl TablesMut, place @ Place { folder, name }: &Place, file: FileId) {
    forget_removals_of(tables, place, file);
    let key = keys::departed(*folder, name);
    match tables.departed(*folder, name) {
        Some(last) if last.file == file && last.leads_to.is_none_or(|it| it == file) => {
            tables.delete(&key);
            if tables.child(*folder, name).is_none() {
                tables.delete(&keys::renamed(*folder, name));
                tables.delete(&keys::backup(*folder, name));
            }
        }
        Some(last) if last.leads_to == Some(file) => {
            tables.put_row(&key, &Departed { leads_to: None, ..last });
        }
        _ => {}
    }
}
