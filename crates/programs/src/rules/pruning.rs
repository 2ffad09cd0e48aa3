//! Clears from the bases what can never count again: those of ended processes, and expired ones.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, NameKey};

use crate::state::bases::{Departure, Memory, Owner, Record};
use crate::{Judge, Now, ProcessId};

/// A step holds the drive's lock, so it must be too short for playback to notice.
const ROWS_PER_STEP: usize = 128;

/// A client may come back, so at each name this many of a person's keep whole bases while they are away.
const MAX_CLIENTS_AWAY: usize = 16;

/// So many new rows of single records are worth a pass, unless the last one kept more.
const MIN_SPILLS_TO_PRUNE: usize = 1024;

/// One pass over the bases.
#[derive(Default)]
pub struct Pruning {
    last_name: Option<(FileId, NameKey)>,
    last_spilled: Option<(FileId, (NameKey, ProcessId))>,
    last_departed: Option<((), FileId)>,
    is_only_of_spilled: bool,
    spilled_kept: usize,
    is_over: bool,
    has_ended: BTreeMap<ProcessId, bool>,
    unknown: BTreeSet<ProcessId>,
}

impl Pruning {
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Call it between steps, without the drive's lock: asking after a process can wait for the mount.
    pub fn ask(&mut self, has_ended: impl Fn(ProcessId) -> bool) {
        let unknown = std::mem::take(&mut self.unknown).into_iter();
        self.has_ended.extend(unknown.map(|process| (process, has_ended(process))));
    }
}

impl Judge {
    /// A pass that cannot wait for the next whole one, if so many processes have come and gone that
    /// moving a name's bases would take long.
    pub fn urgent_pruning(&self) -> Option<Pruning> {
        let [new, kept] = self.bases.spills;
        (new >= kept.max(bound(MIN_SPILLS_TO_PRUNE)))
            .then(|| Pruning { is_only_of_spilled: true, ..Pruning::default() })
    }

    pub fn prune_bases(&mut self, now: Now, pruning: &mut Pruning) {
        self.bases.steps.observe(now);
        let rows = if pruning.is_only_of_spilled { 0 } else { bound(ROWS_PER_STEP) };
        let names = self.bases.names.page(pruning.last_name.as_ref(), rows);
        let departed = self.departed_readers.page(pruning.last_departed.as_ref(), rows);
        let spilled = self.bases.spilled.page(pruning.last_spilled.as_ref(), bound(ROWS_PER_STEP));
        let records = names.iter().flat_map(|(_, memory)| &memory.records);
        let records = records.chain(spilled.iter().map(|(_, record)| record));
        let behind = names.iter().flat_map(|(_, memory)| &memory.behind).map(|it| it.owner);
        let emptiers = names.iter().filter_map(|(_, it)| Some(Owner::Process(it.emptier?.process)));
        let readers = departed.iter().flat_map(|(_, it)| &it.readers.records);
        let owners =
            records.clone().chain(readers).map(|it| it.owner).chain(behind).chain(emptiers);
        let processes = BTreeSet::from_iter(owners.filter_map(|owner| match owner {
            Owner::Process(process) => Some(process),
            Owner::User(_) => None,
        }));
        pruning.has_ended.retain(|process, _| processes.contains(process));
        pruning.unknown =
            processes.into_iter().filter(|it| !pruning.has_ended.contains_key(it)).collect();
        if !pruning.unknown.is_empty() {
            return;
        }

        pruning.is_over = names.is_empty() && spilled.is_empty() && departed.is_empty();
        let is_away = |owner| matches!(owner, Owner::Process(it) if pruning.has_ended[&it]);
        let has_ended = |owner: Owner| is_away(owner) && !owner.is_client();
        let unstepped_ns = now.wall_ns.saturating_sub(self.bases.steps.total_ns());
        for record in records.filter(|it| has_ended(it.owner)) {
            if let (Owner::Process(process), Some(version)) = (record.owner, record.base.version())
            {
                self.loads.note_ended(process, version);
            }
        }
        for (key, mut memory) in names {
            for record in memory.earliest_clients().iter().filter(|it| is_away(it.owner)) {
                memory.shorten(record);
            }
            memory.records.retain(|it| it.holds_at(unstepped_ns) && !has_ended(it.owner));
            memory.behind.retain(|it| !has_ended(it.owner));
            memory.emptier.take_if(|it| is_away(Owner::Process(it.process)));
            memory.moved.take_if(|_| memory.behind.is_empty());
            memory.informed.retain(|_| !memory.behind.is_empty());
            memory.saved_by.take_if(|_| memory.records.is_empty());
            memory.leads.retain(|it| self.has_bases_to_pass(it));
            memory.forget_expired(now, unstepped_ns);
            memory.forget_news_if_unknown();
            match memory == Memory::default() {
                true => drop(self.bases.names.remove(&key)),
                false => self.bases.names.insert(key.clone(), memory),
            }
            pruning.last_name = Some(key);
        }
        for (key, record) in spilled {
            match has_ended(record.owner) {
                true => self.bases.spilled.set(&key, None),
                false => pruning.spilled_kept += 1,
            }
            pruning.last_spilled = Some(key);
        }
        for (key, mut departed) in departed {
            let Memory { records, behind, .. } = &mut departed.readers;
            let count = records.len();
            records.retain(|it| !has_ended(it.owner));
            behind.retain(|it| !has_ended(it.owner));
            if let left = records.len()
                && left < count
            {
                self.departed_readers.set(&key, (left > 0).then_some(departed));
            }
            pruning.last_departed = Some(key);
        }
        if pruning.is_over {
            self.bases.spills = [0, pruning.spilled_kept];
        }
    }
}

impl Memory {
    /// Those after which their person has had too many others here.
    fn earliest_clients(&self) -> Vec<Record> {
        let mut counts = BTreeMap::<_, usize>::new();
        let clients = self.records.iter().rev().filter(|it| it.owner.is_client());
        let earliest = clients.filter(|it| {
            *counts.entry(it.uid).and_modify(|count| *count += 1).or_insert(1)
                > bound(MAX_CLIENTS_AWAY)
        });
        earliest.copied().collect()
    }

    fn forget_expired(&mut self, now: Now, unstepped_ns: i64) {
        self.misses.retain(|&(_, until_ns)| unstepped_ns < until_ns);
        let is_unused = self.records.is_empty() && self.behind.is_empty() && !self.has_spilled;
        self.departure.take_if(|it: &mut Departure| is_unused && it.has_expired(now));
    }
}
