//! Millions of labels in order of id, at little over 48 bytes each, and the oldest of each class.
//!
//! They lie in sorted runs. Only each run's oldest is ordered by age, which is enough to find the
//! oldest of all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rushes_format::BlockId;

use crate::Class;
use crate::label::{Label, Tick};

const MAX_RUN_ENTRIES: usize = 256;
const FIRST_RUN_ENTRIES: usize = MAX_RUN_ENTRIES * 3 / 4;
/// A run grows by this many, where a `Vec` would double.
const SPARE_ENTRIES: usize = 8;
const FIRST_ID: BlockId = BlockId([0; 32]);

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub id: BlockId,
    packed: u128,
}

impl Entry {
    pub fn new(id: BlockId, label: Label) -> Self {
        Self { id, packed: label.pack() }
    }

    #[inline(always)]
    pub fn label(&self) -> Label {
        Label::unpack(self.packed)
    }
}

#[derive(Default)]
struct Run {
    entries: Vec<Entry>,
    /// By class.
    oldest: [Option<Tick>; Class::ALL.len()],
}

#[derive(Default)]
pub(crate) struct Table {
    /// By the least id that each may hold.
    runs: BTreeMap<BlockId, Run>,
    /// For each class, the runs that have a copy to evict.
    by_age: [BTreeSet<(Tick, BlockId)>; Class::ALL.len()],
}

impl Table {
    /// `entries` are in order of id. Their memory is given back as the table takes more.
    pub fn new(mut entries: Vec<Entry>) -> Self {
        const MAX_EMPTIED_ENTRIES: usize = 1 << 16;
        let mut table = Self::default();
        while !entries.is_empty() {
            let run = entries.drain(entries.len().saturating_sub(FIRST_RUN_ENTRIES)..);
            let run = Vec::from_iter(run);
            table.edit(if entries.is_empty() { FIRST_ID } else { run[0].id }, |new| *new = run);
            if entries.capacity() - entries.len() > MAX_EMPTIED_ENTRIES {
                entries.shrink_to_fit();
            }
        }
        table
    }

    pub fn get(&self, id: BlockId) -> Option<Label> {
        let entries = &self.runs.range(..=id).next_back()?.1.entries;
        Some(entries[find(entries, id).ok()?].label())
    }

    pub fn range(&self, ids: RangeInclusive<BlockId>) -> impl Iterator<Item = &Entry> {
        let (first, last) = ids.into_inner();
        let runs = self.runs.range(self.start_of_run(first)..).map(|(_, run)| &run.entries);
        runs.flat_map(move |entries| &entries[entries.partition_point(|it| it.id < first)..])
            .take_while(move |entry| entry.id <= last)
    }

    pub fn oldest(&self, class: Class) -> Option<(Tick, BlockId)> {
        let &(used, start) = self.by_age[class as usize].first()?;
        let is_it = |label: Label| label.used == used && label.queue() == Some(class);
        Some((used, self.runs[&start].entries.iter().find(|it| is_it(it.label()))?.id))
    }

    /// Returns the label that it had. `None` removes it.
    pub fn set(&mut self, id: BlockId, label: Option<Label>) -> Option<Label> {
        let old = self.edit(self.start_of_run(id), |entries| {
            match (find(entries, id), label.map(|label| Entry::new(id, label))) {
                (Ok(at), Some(new)) => return Some(std::mem::replace(&mut entries[at], new)),
                (Ok(at), None) => return Some(entries.remove(at)),
                (Err(at), Some(new)) => {
                    if entries.len() == entries.capacity() {
                        entries.reserve_exact(SPARE_ENTRIES);
                    }
                    entries.insert(at, new);
                }
                (Err(_), None) => {}
            }
            None
        });
        old.map(|old| old.label())
    }

    fn start_of_run(&self, id: BlockId) -> BlockId {
        self.runs.range(..=id).next_back().map_or(FIRST_ID, |(start, _)| *start)
    }

    /// Every change to a run is made here.
    fn edit<T>(&mut self, start: BlockId, change: impl FnOnce(&mut Vec<Entry>) -> T) -> T {
        let result = change(&mut self.runs.entry(start).or_default().entries);
        self.settle(start);
        result
    }

    fn settle(&mut self, start: BlockId) {
        let Run { entries, oldest } = self.runs.entry(start).or_default();
        let upper = (entries.len() > MAX_RUN_ENTRIES).then(|| entries.split_off(entries.len() / 2));
        if entries.capacity() > entries.len() + 2 * SPARE_ENTRIES {
            entries.shrink_to(entries.len() + SPARE_ENTRIES);
        }
        let before = std::mem::take(oldest);
        for label in entries.iter().map(Entry::label) {
            if let Some(oldest) = label.queue().map(|class| &mut oldest[class as usize]) {
                *oldest = Some(oldest.map_or(label.used, |it| it.min(label.used)));
            }
        }
        for ((by_age, before), now) in self.by_age.iter_mut().zip(before).zip(*oldest) {
            if before != now {
                before.map(|used| by_age.remove(&(used, start)));
                by_age.extend(now.map(|used| (used, start)));
            }
        }
        if entries.is_empty() {
            self.runs.remove(&start);
        }
        if let Some(upper) = upper {
            self.edit(upper[0].id, |new| *new = upper);
        }
    }
}

fn find(entries: &[Entry], id: BlockId) -> Result<usize, usize> {
    entries.binary_search_by(|entry| entry.id.cmp(&id))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Standing;
    use crate::label::{BERTH_BITS, Berth, Home};

    fn any_label(random: &mut StdRng) -> Label {
        let [slab, page, row] = [(); 3].map(|()| random.random_range(0..1 << BERTH_BITS));
        let file = Home::File { letter: random.random(), day: random.random() };
        let class = Class::from(random.random_range(0..3));
        Label {
            length: random.random_range(0..=rushes_format::MAX_BLOCK_BYTES as u32),
            standing: Standing { class, protected: random.random_bool(0.2) },
            used: Tick(random.random_range(0..Tick::PER_SECOND << 32)),
            home: if random.random() { Home::Slab(Berth { slab, page, row }) } else { file },
            is_pinned: random.random_bool(0.2),
        }
    }

    #[test]
    fn it_agrees_with_a_plain_map_as_it_grows_and_empties() {
        let random = &mut StdRng::seed_from_u64(1);
        let ids = Vec::from_iter((0..1500).map(|_| BlockId(random.random())));
        let mut map = BTreeMap::from_iter(ids[..500].iter().map(|id| (*id, any_label(random))));
        let mut table = Table::new(map.iter().map(|(id, it)| Entry::new(*id, *it)).collect());
        for (steps, share_kept) in [(3000, 0.9), (12_000, 0.0), (1000, 0.5)] {
            for step in 0..steps {
                let [id, other] = [(); 2].map(|()| ids[random.random_range(0..ids.len())]);
                let new = random.random_bool(share_kept).then(|| any_label(random));
                assert_eq!(table.set(id, new), map.remove(&id));
                map.extend(new.map(|new| (id, new)));
                assert_eq!(table.get(other), map.get(&other).copied());
                if step % 16 == 0 {
                    let class = any_label(random).standing.class;
                    let queue = map.iter().filter(|(_, it)| it.queue() == Some(class));
                    assert_eq!(table.oldest(class), queue.map(|(id, it)| (it.used, *id)).min());
                    let range = id.min(other)..=id.max(other);
                    let found = table.range(range.clone()).map(|entry| &entry.id);
                    assert!(found.eq(map.range(range).map(|(id, _)| id)));
                }
            }
        }
    }
}
