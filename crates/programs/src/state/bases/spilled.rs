//! The records that have rows of their own, of which a name can have any number.
//!
//! News of the name goes only to its own row, which remembers enough of it to tell each of the others
//! when that is next used. What it cannot remember errs towards a conflict.

use std::collections::BTreeMap;

use rushes_ledger::limits::bound;
use rushes_ledger::{Base, OpId, Spot};
use serde::{Deserialize, Serialize};

use super::{Bases, Behind, Extent, MAX_RECORDS_IN_ROW, Memory, Owner, Record};
use crate::ProcessId;

/// What the hub has said that a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct News {
    pub version: OpId,
    /// It has a colleague's content, on which nothing here is built.
    pub is_missed: bool,
    pub is_shown: bool,
    pub missed_render: bool,
    pub missed_link: bool,
    pub missed_empty: bool,
}

/// The last event of each kind, with its number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Meanwhile {
    pub(super) count: u64,
    missed: Option<(u64, News)>,
    unmissed: Option<(u64, News)>,
    contested: u64,
    moved: Option<(u64, OpId)>,
    moved_before: u64,
}

impl Memory {
    /// `rivals` contest the version, and `sides` are those of them that differ from it.
    pub fn tell(&mut self, news: News, sides: &[OpId], rivals: &[OpId]) {
        self.take_news(news, sides, |it| rivals.contains(&it));
        if let Some(meanwhile) = self.count_event() {
            let last = if news.is_missed { &mut meanwhile.missed } else { &mut meanwhile.unmissed };
            *last = Some((meanwhile.count, news));
            if !rivals.is_empty() {
                meanwhile.contested = meanwhile.count;
            }
        }
    }

    /// The file has been renamed or deleted here.
    pub fn tell_of_move(&mut self, op: OpId) {
        self.records.iter_mut().for_each(|it| _ = it.first_move.get_or_insert(op));
        if let Some(meanwhile) = self.count_event() {
            let before = meanwhile.moved.replace((meanwhile.count, op));
            meanwhile.moved_before = before.map_or(0, |it| it.0);
        }
    }

    fn count_event(&mut self) -> Option<&mut Meanwhile> {
        let meanwhile = self.has_spilled.then(|| self.meanwhile.get_or_insert_default())?;
        meanwhile.count += 1;
        Some(meanwhile)
    }

    fn take_news(&mut self, news: News, sides: &[OpId], is_rival: impl Fn(OpId) -> bool) {
        let News { version, is_missed, is_shown, missed_render, missed_link, missed_empty } = news;
        for record in self.records.clone() {
            let Some(known) = Some(Behind::of(&record)).filter(|it| it.knew != version) else {
                continue;
            };
            // If its own side is chosen, it has missed nothing that still counts.
            let is_side = sides.contains(&known.knew) && record.had_read.is_none();
            let was_behind = is_side && self.catch_up(record.owner);
            if is_missed || was_behind {
                self.fall_behind(known);
            }
        }
        for behind in self.behind.iter_mut().filter(|_| is_missed) {
            (behind.missed_render, behind.is_removed_here) = (missed_render, false);
            (behind.missed_link, behind.is_copied) = (missed_link, false);
            behind.missed_empty = missed_empty;
            // How little it read of another file says nothing of this one.
            if is_rival(behind.knew) {
                behind.had_read = behind.had_read.max(Extent::Unknown);
            }
            // A rename can leave one behind with no record.
            if self.records.iter().all(|it| it.owner != behind.owner) {
                (behind.has_peeked, behind.is_local) = (false, false);
            }
        }
        // A later save of this workstation's may still be on its way to the hub.
        let is_back = |it: &mut Behind| {
            it.knew == version && !it.is_unloaded && (is_shown || !(it.missed_user || it.is_local))
        };
        for back in Vec::from_iter(self.behind.extract_if(.., is_back)) {
            // A peek since has moved its base to a version that it must not replace.
            let peeks = self.records.iter_mut().filter(|it| it.had_read.is_some());
            for peek in peeks.filter(|it| it.owner == back.owner) {
                (peek.base, peek.extent) = (Base::Edited(version), back.had_read);
                peek.had_read = None;
            }
        }
    }

    /// Takes in a record from its own row, and tells it what it has missed there.
    pub(super) fn unspill(&mut self, mut record: Record) {
        let behind = Vec::from_iter(record.spilled_behind.take());
        let since = record.spilled_after.take().unwrap_or(0);
        let mut own = Memory { records: vec![record], behind, ..Memory::default() };
        if let Some(meanwhile) = &self.meanwhile {
            let mut events = [meanwhile.missed, meanwhile.unmissed];
            events.sort_by_key(|it| it.map(|it| it.0));
            for (_, news) in events.into_iter().flatten().filter(|it| it.0 > since) {
                own.take_news(news, &[], |_| meanwhile.contested > since);
            }
            if let Some((_, last)) = meanwhile.moved.filter(|it| it.0 > since) {
                own.tell_of_move(if meanwhile.moved_before > since { OpId::NONE } else { last });
            }
        }
        // It has missed whatever else has happened to the name.
        self.behind.extend(own.behind.into_iter().map(|it| Behind { is_removed_here: true, ..it }));
        self.records.extend(own.records.into_iter().map(|it| Record { outlasts_file: true, ..it }));
    }

    /// Those that it has a record of, or that are behind.
    pub fn processes(&self) -> Vec<ProcessId> {
        let owners = self.records.iter().map(|it| it.owner);
        let behind = self.behind.iter().map(|it| it.owner);
        let behind = behind.filter(|owner| self.records.iter().all(|it| it.owner != *owner));
        let process = |owner| if let Owner::Process(it) = owner { Some(it) } else { None };
        owners.chain(behind).filter_map(process).collect()
    }

    /// Its misses, records and those behind, with no more owners in each part than a row holds.
    pub fn in_parts(self) -> Vec<Memory> {
        let mut parts = vec![Memory { misses: self.misses, ..Memory::default() }];
        let mut numbers = BTreeMap::new();
        let owners = self.records.iter().map(|it| it.owner);
        for owner in owners.chain(self.behind.iter().map(|it| it.owner)) {
            let next = numbers.len() / bound(MAX_RECORDS_IN_ROW);
            numbers.entry(owner).or_insert(next);
            parts.resize_with(parts.len().max(numbers[&owner] + 1), Memory::default);
        }
        self.records.into_iter().for_each(|it| parts[numbers[&it.owner]].records.push(it));
        self.behind.into_iter().for_each(|it| parts[numbers[&it.owner]].behind.push(it));
        parts
    }
}

impl Bases {
    /// The name's own row, and then its other records, as many at a time as a row holds. A memory
    /// searches its records one by one, so all of them in one would cost by the square.
    pub fn parts(&self, spot: &Spot) -> Vec<Memory> {
        let mut parts = vec![self.get(spot, &[])];
        if parts[0].has_spilled {
            let rows = self.spilled.subgroup(&spot.folder, &spot.key);
            for rows in rows.chunks(bound(MAX_RECORDS_IN_ROW)) {
                let mut part =
                    Memory { meanwhile: parts[0].meanwhile.clone(), ..Memory::default() };
                let is_elsewhere =
                    |it: &Record| parts[0].records.iter().all(|own| own.owner != it.owner);
                rows.iter().map(|it| it.1).filter(is_elsewhere).for_each(|it| part.unspill(it));
                parts.push(part);
            }
        }
        parts
    }

    /// As [`Self::update`], once for each part. So `change` must do nothing more when it is repeated.
    pub fn update_all(&mut self, spot: &Spot, mut change: impl FnMut(&mut Memory)) {
        let spilled = self.parts(spot).into_iter().skip(1).map(|it| it.processes());
        for processes in [Vec::new()].into_iter().chain(spilled) {
            self.update(spot, &processes, &mut change);
        }
    }
}
