//! Which removals were part of deleting a folder, so that restoring it undoes those and no others.
//!
//! A recursive delete arrives as one call for each name. They come from one process, which lists the
//! folder first. It is only a guess: whatever a restore leaves out is still in the trash.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::{FileId, OpId};

use crate::{Now, ProcessId};

const MAX_SWEEPS: usize = 4096;
/// A program that lists a large folder again part way through does so sooner than this.
const PAUSE: Duration = Duration::from_secs(1);

/// One process's run of removals from one folder.
struct Sweep {
    since: OpId,
    last_removal: Duration,
}

#[derive(Default)]
pub(crate) struct Sweeps {
    current: BTreeMap<(FileId, ProcessId), Sweep>,
    /// Kept until `current` is full again, so that only idle sweeps are forgotten.
    older: BTreeMap<(FileId, ProcessId), Sweep>,
}

impl Sweeps {
    /// `next` is no later than the operation that the removal makes.
    pub fn note_removal(&mut self, now: Now, folder: FileId, process: ProcessId, next: OpId) {
        let since = self.take(folder, process).map_or(next, |sweep| sweep.since);
        if self.current.len() >= MAX_SWEEPS {
            self.older = std::mem::take(&mut self.current);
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
        if let Some(sweep) = self.take(folder, process)
            && now.steady < sweep.last_removal + PAUSE
        {
            self.current.insert((folder, process), sweep);
        }
    }

    /// The process is deleting the folder itself. Returns its sweep's first operation.
    pub fn finish(&mut self, folder: FileId, process: ProcessId) -> Option<OpId> {
        self.take(folder, process).map(|sweep| sweep.since)
    }

    fn take(&mut self, folder: FileId, process: ProcessId) -> Option<Sweep> {
        self.current.remove(&(folder, process)).or_else(|| self.older.remove(&(folder, process)))
    }
}
