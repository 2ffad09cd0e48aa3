//! Which removals were part of deleting a folder, so that restoring it undoes those and no others.
//!
//! A recursive delete arrives as one call for each name. They come from one process, which lists the
//! folder first. It is only a guess: whatever a restore leaves out is still in the trash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, OpId};

use crate::{Handover, HandoverEntry, Now, ProcessId};

const MAX_SWEEPS: usize = 4096;
/// A program that lists a large folder again part way through does so sooner than this.
const PAUSE: Duration = Duration::from_secs(1);

/// A process that has removed nothing for this long is not in the middle of deleting a tree.
const MAX_REST: Duration = Duration::from_secs(600);

/// One process's run of removals from one folder.
struct Sweep {
    since: OpId,
    last_removal: Duration,
}

#[derive(Default)]
pub(crate) struct Sweeps {
    current: BTreeMap<(FileId, ProcessId), Sweep>,
    /// Kept until `current` is full again, so that only idle sweeps are merged.
    older: BTreeMap<(FileId, ProcessId), Sweep>,
    /// The earliest of each process's sweeps before those. It stands for any folder that has none.
    merged: BTreeMap<ProcessId, Sweep>,
    /// Those that may have begun or ended since the next process was last told.
    changed: BTreeSet<(Option<FileId>, ProcessId)>,
}

impl Sweeps {
    /// `next` is no later than the operation that the removal makes.
    pub fn note_removal(&mut self, now: Now, folder: FileId, process: ProcessId, next: OpId) {
        match self.merged.get_mut(&process) {
            Some(it) if now.steady < it.last_removal + MAX_REST => it.last_removal = now.steady,
            _ => self.changed.extend(self.merged.remove(&process).map(|_| (None, process))),
        }
        let own = self.take(folder, process).map(|sweep| sweep.since);
        self.changed.extend(own.is_none().then_some((Some(folder), process)));
        let since = own.or_else(|| Some(self.merged.get(&process)?.since)).unwrap_or(next);
        if self.current.len() >= bound(MAX_SWEEPS) {
            self.merge_older(now);
        }
        self.current.insert((folder, process), Sweep { since, last_removal: now.steady });
    }

    /// A process that is emptying a folder inside it has not paused.
    pub fn note_removal_below(&mut self, now: Now, folder: FileId, process: ProcessId) {
        if let Some(sweep) = self.take(folder, process) {
            self.current.insert((folder, process), Sweep { last_removal: now.steady, ..sweep });
        }
    }

    pub fn has_any_in(&self, folder: FileId) -> bool {
        [&self.current, &self.older].iter().any(|sweeps| {
            let first = sweeps.range((folder, ProcessId::default())..).next();
            first.is_some_and(|((swept, _), _)| *swept == folder)
        })
    }

    /// A process that comes back to look at the folder is starting on something else.
    pub fn note_listing(&mut self, now: Now, folder: FileId, process: ProcessId) {
        match self.take(folder, process) {
            Some(it) if now.steady < it.last_removal + PAUSE => {
                _ = self.current.insert((folder, process), it)
            }
            ended => self.changed.extend(ended.map(|_| (Some(folder), process))),
        }
    }

    /// The process is deleting the folder itself. Returns its sweep's first operation.
    pub fn finish(&mut self, folder: FileId, process: ProcessId) -> Option<OpId> {
        let own = self.take(folder, process).map(|sweep| sweep.since);
        self.changed.insert((Some(folder), process));
        own.or_else(|| Some(self.merged.get(&process)?.since))
    }

    pub fn take_changes(&mut self, all: bool, entries: &mut Vec<HandoverEntry>) {
        let Self { current, older, merged, changed } = self;
        if all {
            changed.extend(current.keys().chain(older.keys()).map(|it| (Some(it.0), it.1)));
            changed.extend(merged.keys().map(|it| (None, *it)));
        }
        for (folder, process) in std::mem::take(changed) {
            let sweep = match folder.map(|it| (it, process)) {
                Some(key) => current.get(&key).or(older.get(&key)),
                None => merged.get(&process),
            };
            entries.push(HandoverEntry::Swept(folder, process, sweep.map(|it| it.since)));
        }
    }

    /// Each has rested since this process began.
    pub fn take_over(&mut self, handover: &Handover) {
        for (&(folder, process), &since) in &handover.sweeps {
            let sweep = Sweep { since, last_removal: Duration::ZERO };
            match folder {
                Some(folder) => self.current.insert((folder, process), sweep),
                None => self.merged.insert(process, sweep),
            };
        }
    }

    fn merge_older(&mut self, now: Now) {
        let older = std::mem::replace(&mut self.older, std::mem::take(&mut self.current));
        let is_recent = |it: &Sweep| now.steady < it.last_removal + MAX_REST;
        let rested = self.merged.extract_if(.., |_, it| !is_recent(it));
        self.changed.extend(rested.map(|(process, _)| (None, process)));
        let busy = self.older.iter().chain(&older).filter(|it| is_recent(it.1));
        let busy = BTreeSet::from_iter(busy.map(|((_, process), _)| *process));
        for ((folder, process), Sweep { since, .. }) in older {
            self.changed.extend([(Some(folder), process), (None, process)]);
            if busy.contains(&process) {
                let last_removal = now.steady;
                let merged = self.merged.entry(process).or_insert(Sweep { since, last_removal });
                // Otherwise it is an earlier process's.
                if merged.since.incarnation == since.incarnation {
                    merged.since = merged.since.min(since);
                }
            }
        }
    }

    fn take(&mut self, folder: FileId, process: ProcessId) -> Option<Sweep> {
        self.current.remove(&(folder, process)).or_else(|| self.older.remove(&(folder, process)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn y37_a_program_that_empties_any_number_of_folders_first_has_swept_them_all() {
        let (mut sweeps, now, process) = (Sweeps::default(), Now::default(), ProcessId::default());
        let (folder, op) = (|it| FileId::new(1, it), |sequence| OpId { incarnation: 1, sequence });
        (1..9000).for_each(|it| sweeps.note_removal(now, folder(it), process, op(it)));
        sweeps.note_removal(now, folder(2), process, op(9000));
        let covers = |it| sweeps.finish(folder(it), process).is_some_and(|since| since <= op(it));
        assert!((1..9000).all(covers));
    }
}
