//! The drafts and snapshots that the drive knows by number, and their records in the journal.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_drive::{Content, DraftId, SnapshotId};
use rushes_staging::{Draft, Retained, Snapshot, Staging};
use tokio::sync::Notify;

use crate::journal::{Journal, Write};
use crate::publish::SharedPublication;

/// Snapshots past this are read back from the journal, so a long queue takes little memory.
const MAX_RESIDENT_BYTES: usize = 8 << 20;

pub(crate) struct Staged {
    pub staging: Arc<Staging>,
    journal: Arc<Journal>,
    drafts: Mutex<HashMap<DraftId, OpenDraft>>,
    pub draft_opened: Notify,
    snapshots: Arc<Mutex<Snapshots>>,
}

#[derive(Clone)]
pub(crate) struct OpenDraft {
    pub draft: Draft,
    /// Held from a snapshot until the drive has it, so that saves reach the drive in order.
    pub saving: Arc<Mutex<()>>,
    pub publication: SharedPublication,
}

#[derive(Default)]
struct Snapshots {
    by_id: HashMap<SnapshotId, Recorded>,
    next_id: u64,
    resident_bytes: usize,
}

#[derive(Default)]
struct Recorded {
    retained: Retained,
    /// With the size of its record.
    resident: Option<(Snapshot, usize)>,
    publication: SharedPublication,
}

impl From<Draft> for OpenDraft {
    fn from(draft: Draft) -> Self {
        Self { draft, saving: Arc::default(), publication: Arc::default() }
    }
}

impl Staged {
    /// Claims the spools of every recorded snapshot.
    pub fn load(staging: Arc<Staging>, journal: Arc<Journal>) -> anyhow::Result<Self> {
        let recorded = journal.snapshots()?;
        let staged = Self {
            staging,
            journal,
            drafts: Mutex::default(),
            draft_opened: Notify::new(),
            snapshots: Arc::default(),
        };
        let mut snapshots = staged.snapshots.lock();
        for (id, spooled) in recorded {
            // A damaged save must not keep the others from being sent, nor lose what is left of it.
            let retained = match spooled.then(|| staged.read_back(SnapshotId(id))) {
                Some(Ok(snapshot)) => snapshot.retain(),
                Some(Err(error)) => {
                    tracing::error!(
                        "a queued save cannot be read: {error}; keeping every staged file"
                    );
                    staged.staging.keep_all_found();
                    Retained::default()
                }
                None => Retained::default(),
            };
            snapshots.by_id.insert(SnapshotId(id), Recorded { retained, ..Recorded::default() });
            snapshots.next_id = snapshots.next_id.max(id + 1);
        }
        drop(snapshots);
        Ok(staged)
    }

    pub fn add_draft(&self, draft: Draft) {
        let id = DraftId(draft.id());
        self.drafts.lock().insert(id, draft.into());
        self.draft_opened.notify_one();
    }

    pub fn open_drafts(&self) -> Vec<OpenDraft> {
        self.drafts.lock().values().cloned().collect()
    }

    pub fn draft(&self, id: DraftId) -> io::Result<OpenDraft> {
        self.drafts.lock().get(&id).cloned().ok_or_else(|| io::Error::other("the draft has gone"))
    }

    pub fn drop_draft(&self, id: DraftId) {
        let draft = self.drafts.lock().remove(&id);
        self.journal.afterwards(move || drop(draft));
    }

    /// Takes a snapshot and puts its record in the journal, ahead of whatever will refer to it.
    pub fn record(&self, open: &OpenDraft) -> io::Result<Content> {
        let snapshot = open.draft.snapshot()?;
        if snapshot.is_empty() {
            return Ok(Content::Empty);
        }
        if let Some(file) = snapshot.as_stored() {
            return Ok(Content::Blocks(file));
        }
        let (record, retained, size) = (snapshot.encode(), snapshot.retain(), snapshot.len());
        let spooled = retained.has_spools();
        let (resident, publication) = (Some((snapshot, record.len())), open.publication.clone());

        let mut snapshots = self.snapshots.lock();
        let id = SnapshotId(snapshots.next_id);
        snapshots.next_id += 1;
        snapshots.resident_bytes += record.len();
        snapshots.by_id.insert(id, Recorded { retained, resident, publication });
        let is_over_budget = snapshots.resident_bytes > MAX_RESIDENT_BYTES;
        drop(snapshots);

        self.journal.append([Write::PutSnapshot { id: id.0, spooled, record }]);
        if is_over_budget {
            let snapshots = self.snapshots.clone();
            self.journal.afterwards(move || snapshots.lock().evict(id));
        }
        Ok(Content::Staged { snapshot: id, size })
    }

    pub fn snapshot(&self, id: SnapshotId) -> io::Result<Snapshot> {
        let gone = || io::Error::other("the saved bytes are no longer staged");
        if let Some((snapshot, _)) =
            &self.snapshots.lock().by_id.get(&id).ok_or_else(gone)?.resident
        {
            return Ok(snapshot.clone());
        }
        let decoded = self.read_back(id)?;
        Ok(self.snapshots.lock().by_id.get(&id).ok_or_else(gone)?.retained.attach(decoded))
    }

    pub fn publication_of(&self, id: SnapshotId) -> SharedPublication {
        self.snapshots
            .lock()
            .by_id
            .get(&id)
            .map(|recorded| recorded.publication.clone())
            .unwrap_or_default()
    }

    pub fn snapshot_count(&self) -> usize {
        self.snapshots.lock().by_id.len()
    }

    pub fn snapshot_ids(&self) -> Vec<SnapshotId> {
        self.snapshots.lock().by_id.keys().copied().collect()
    }

    pub fn drop_snapshot(&self, id: SnapshotId) {
        let mut snapshots = self.snapshots.lock();
        snapshots.evict(id);
        let Some(recorded) = snapshots.by_id.remove(&id) else { return };
        drop(snapshots);
        self.journal.append([Write::DeleteSnapshot(id.0)]);
        self.journal.afterwards(move || recorded.retained.release());
    }

    fn read_back(&self, id: SnapshotId) -> io::Result<Snapshot> {
        self.staging.decode(&self.journal.snapshot(id.0).map_err(io::Error::other)?)
    }
}

impl Snapshots {
    fn evict(&mut self, id: SnapshotId) {
        if let Some((_, bytes)) =
            self.by_id.get_mut(&id).and_then(|recorded| recorded.resident.take())
        {
            self.resident_bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_that_cannot_be_read_at_the_start_keeps_the_rest_of_its_bytes() {
        let data = tempfile::tempdir().unwrap();
        let start = || {
            let staging = Arc::new(Staging::open(&data.path().join("staging")).unwrap());
            let journal = Journal::open(data.path(), staging.clone()).unwrap();
            let staged = Staged::load(staging, journal).unwrap();
            staged.staging.finish_recovery().unwrap();
            staged
        };
        let staged = start();
        let draft = staged.staging.draft(1, &Snapshot::default());
        draft.write(0, &[1; 2 << 20]).unwrap();
        draft.snapshot().unwrap();
        draft.write(0, &[2; 1 << 20]).unwrap();
        staged.record(&draft.into()).unwrap();
        staged.journal.close();
        let journal = Arc::downgrade(&staged.journal);
        drop(staged);
        while journal.strong_count() > 0 {
            std::thread::yield_now();
        }

        std::fs::remove_file(data.path().join("staging/1-1.spool")).unwrap();
        assert!(start().snapshot(SnapshotId(0)).is_err());
        assert!(data.path().join("staging/1-0.spool").exists());
    }
}
