//! The ledger at one log position: unsynced changes in memory, over a synced file.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::Result;
use itertools::{EitherOrBoth, Itertools};
use rushes_format::codec;
use rushes_ledger::{Position, Tables, TablesMut};
use serde::{Deserialize, Serialize};

use super::changes::Changes;
use super::file::StateFile;
use crate::replica::types::{LogId, StoredMembership};
use crate::witness::Bookmark;

/// The replica's own row shares the ledger's table, under a first byte that the ledger leaves free.
pub const PROGRESS_KEY: &[u8] = b"\xffprogress";

/// How far the rows have come, in Raft's terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub applied: Option<LogId>,
    pub membership: Arc<StoredMembership>,
    /// The last of the bucket's segments that the rows include.
    #[serde(default)]
    pub segment: u64,
    /// Later entries are shown only once the bucket has them.
    #[serde(default)]
    pub is_gated: bool,
}

/// What tells one view from another over the same rows.
#[derive(Clone)]
pub(super) struct Point {
    stamp: u64,
    pub position: Position,
    pub progress: Progress,
}

/// Cheap to clone, and never changes. Reads may wait for the disk. Do not keep one for long: its
/// tables stay on the disk after they have been merged.
#[derive(Clone)]
pub struct View {
    pub(super) recent: Arc<Changes>,
    /// Changes with later stamps belong to later views.
    pub(super) stamp: u64,
    /// Older than `recent`, and on their way into the file.
    pub(super) flushing: Arc<Changes>,
    pub(super) file: StateFile,
    pub(super) position: Position,
    pub(in crate::replica) progress: Progress,
}

/// How a position that a client has seen relates to a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    Included,
    /// The view has not come that far.
    Ahead,
    /// The log has other entries up to that index: the hub was restored or overridden.
    Diverged,
}

impl View {
    pub(super) fn of(file: StateFile) -> Result<Self> {
        let progress = file.get(PROGRESS_KEY)?.map(|row| codec::decode(&row)).transpose()?;
        let mut view = Self {
            recent: Arc::default(),
            stamp: 0,
            flushing: Arc::default(),
            file,
            position: Position::default(),
            progress: progress.unwrap_or_default(),
        };
        view.position = rushes_ledger::position(&view);
        Ok(view)
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Only a view that is shown is at the very end of its segment.
    pub fn bookmark(&self) -> Bookmark {
        Bookmark { segment: self.progress.segment, position: self.position }
    }

    /// As a new studio is once its store runs, and one that an earlier release has left.
    pub(in crate::replica) fn is_about_to_be_gated(&self) -> bool {
        !self.progress.is_gated && rushes_ledger::has_bucket(self)
    }

    pub(super) fn point(&self) -> Point {
        Point { stamp: self.stamp, position: self.position, progress: self.progress.clone() }
    }

    /// For a point that the file has not gone past.
    pub(super) fn back_at(&self, Point { stamp, position, progress }: Point) -> Self {
        Self { stamp, position, progress, ..self.clone() }
    }

    pub fn includes(&self, seen: Position) -> History {
        if seen.index > self.position.index {
            History::Ahead
        } else if seen == self.position || rushes_ledger::knows(self, seen) {
            History::Included
        } else {
            History::Diverged
        }
    }
}

impl Tables for View {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.recent.get(key, self.stamp).or_else(|| self.flushing.get(key, self.stamp)) {
            Some(change) => change.map(Vec::from),
            None => or_stop(self.file.get(key)),
        }
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        let changes = (self.recent.range(from, to, self.stamp))
            .merge_join_by(self.flushing.range(from, to, self.stamp), |new, old| new.0.cmp(&old.0))
            .map(|change| change.into_left());
        let stored = self.file.rows_between(from, to).map(or_stop);
        let mut rows = changes.merge_join_by(stored, |change, row| change.0[..].cmp(&row.0));
        let _ = rows.try_for_each(|row| match row {
            EitherOrBoth::Left((key, change)) | EitherOrBoth::Both((key, change), _) => {
                change.map_or(ControlFlow::Continue(()), |value| visit(&key, &value))
            }
            EitherOrBoth::Right((key, value)) => visit(&key, &value),
        });
    }
}

/// The next view, while entries are applied to it.
pub(super) struct Draft(pub View);

impl Draft {
    /// Only one may exist at a time, and only after the latest view.
    pub fn after(view: View) -> Self {
        Self(View { stamp: view.stamp + 1, ..view })
    }
}

impl Tables for Draft {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.0.scan(from, to, visit);
    }
}

impl TablesMut for Draft {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.recent.set(key, Some(value), self.0.stamp);
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.recent.set(key, None, self.0.stamp);
    }
}

/// A replica that cannot read its state must stop, not answer differently from the others.
fn or_stop<T>(read: Result<T>) -> T {
    read.unwrap_or_else(|error| {
        let reason = format!("cannot read its state; is its disk full or failing? {error:#}");
        // A failing disk is no bug, and gets the same ending as when the writer reports it first.
        if error.is::<std::io::Error>() {
            eprintln!("rushes: this hub replica has stopped: {reason}");
            std::process::exit(1);
        }
        panic!("the hub {reason}")
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use rushes_ledger::MemoryTables;

    use super::*;

    fn first_rows(tables: &impl Tables, from: u8, to: u8) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        tables.scan(&[0, from], &[0, to], &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            if rows.len() < 10 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        rows
    }

    /// Runs itself again, as the process that is to end.
    #[test]
    fn a_failed_read_ends_the_process_with_its_cause_and_no_panic() {
        if std::env::var_os("READ_FAILS").is_some() {
            return or_stop(Err(std::io::Error::from_raw_os_error(libc::EIO).into()));
        }
        let ended = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["--nocapture", "--exact", std::thread::current().name().unwrap()])
            .env("READ_FAILS", "1")
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(said.starts_with("rushes: this hub replica has stopped"), "{said}");
        assert_eq!(ended.status.code(), Some(1));
    }

    #[test]
    fn three_layers_read_as_one_map_and_an_old_view_never_changes() {
        let dir = tempfile::tempdir().unwrap();
        let mut draft =
            Draft(View::of(StateFile::open(&dir.path().join("state")).unwrap()).unwrap());
        let (mut model, mut random) = (MemoryTables::new(), StdRng::seed_from_u64(1));
        let mut old = (draft.0.clone(), model.clone());
        for step in 0..4000u32 {
            if step % 17 == 0 {
                old = (draft.0.clone(), model.clone());
            }
            draft = Draft::after(draft.0);
            let key = [0, random.random_range(0..60)];
            if step % 50 == 0 {
                let view = &mut draft.0;
                view.file = view.flushing.write_to(&view.file, view.stamp).unwrap();
                view.flushing = std::mem::take(&mut view.recent);
            } else if random.random_bool(0.4) {
                draft.delete(&key);
                model.delete(&key);
            } else {
                draft.put(&key, &step.to_be_bytes());
                model.put(&key, &step.to_be_bytes());
            }
            let from = random.random_range(0..60);
            let to = random.random_range(from..=60);
            assert_eq!(draft.get(&[0, from]), Tables::get(&model, &[0, from]));
            assert_eq!(first_rows(&draft, from, to), first_rows(&model, from, to));
            assert_eq!(first_rows(&old.0, from, to), first_rows(&old.1, from, to));
        }
    }
}
