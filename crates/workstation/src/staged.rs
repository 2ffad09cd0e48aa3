//! The drafts and snapshots that the drive knows by number, and their records in the journal.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_drive::{Content, DraftId, SnapshotId};
use rushes_format::FileRef;
use rushes_staging::{Draft, Piece, Retained, Snapshot, Staging};
use rustix::io::Errno;
use tokio::sync::Notify;

use crate::journal::{Journal, MAX_WRITE_BYTES, Write, set_aside};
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
    /// Set once the store has had all of it.
    stored_as: Option<FileRef>,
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

    /// At the start, makes sure of the snapshots that saves refer to. Returns those whose records
    /// are lost. No new snapshot takes their numbers, or its bytes would pass for theirs.
    pub fn expect(&self, ids: impl Iterator<Item = SnapshotId>) -> Vec<SnapshotId> {
        let snapshots = &mut *self.snapshots.lock();
        let lost = Vec::from_iter(ids.filter(|id| !snapshots.by_id.contains_key(id)));
        for id in &lost {
            snapshots.by_id.insert(*id, Recorded::default());
            snapshots.next_id = snapshots.next_id.max(id.0 + 1);
        }
        lost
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
        self.record_then(open, false, |_| Ok(()))
    }

    /// The same, with `meanwhile` between the two.
    pub fn record_then(
        &self,
        open: &OpenDraft,
        is_checkpoint: bool,
        meanwhile: impl FnOnce(&Snapshot) -> io::Result<()>,
    ) -> io::Result<Content> {
        let leave = self.journal.headroom().leave_to_carry();
        let max_inline_bytes = leave.as_ref().map_or(0, |_| rushes_staging::MAX_INLINE_BYTES);
        let snapshot = open.draft.snapshot_with(max_inline_bytes, is_checkpoint)?;
        meanwhile(&snapshot)?;
        self.record_snapshot(open, snapshot)
    }

    pub fn record_snapshot(&self, open: &OpenDraft, snapshot: Snapshot) -> io::Result<Content> {
        if snapshot.is_empty() {
            return Ok(Content::Empty);
        }
        if let Some(file) = snapshot.as_stored() {
            return Ok(Content::Blocks(file));
        }
        let record = snapshot.encode();
        // With room for its framing, and for checksums that are added later.
        if record.len() as u64 > MAX_WRITE_BYTES / 2 {
            return Err(Errno::FBIG.into());
        }
        let (retained, size) = (snapshot.retain(), snapshot.len());
        let (spooled, revision) = (retained.has_spools(), snapshot.revision());
        let (resident, publication) = (Some((snapshot, record.len())), open.publication.clone());

        let mut snapshots = self.snapshots.lock();
        let id = SnapshotId(snapshots.next_id);
        snapshots.next_id += 1;
        snapshots.resident_bytes += record.len();
        snapshots.by_id.insert(id, Recorded { retained, resident, publication, stored_as: None });
        let is_over_budget = snapshots.resident_bytes > MAX_RESIDENT_BYTES;
        drop(snapshots);

        self.journal.append([Write::PutSnapshot { id: id.0, spooled, record }]);
        open.draft.note_recorded(revision);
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

    pub fn note_stored(&self, id: SnapshotId, file: FileRef) {
        self.snapshots.lock().by_id.entry(id).and_modify(|it| it.stored_as = Some(file));
    }

    pub fn take_stored(&self, id: SnapshotId) -> Option<FileRef> {
        self.snapshots.lock().by_id.get_mut(&id)?.stored_as.take()
    }

    pub fn snapshot_count(&self) -> usize {
        self.snapshots.lock().by_id.len()
    }

    /// The size of the records of the latest saves, which include the bytes of small ones.
    pub fn resident_bytes(&self) -> usize {
        self.snapshots.lock().resident_bytes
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

    /// At the start, drops the snapshots that nothing refers to. If what referred to them may have
    /// been lost, their bytes and all other unclaimed files are set aside first.
    pub fn drop_all_but(&self, is_kept: impl Fn(&SnapshotId) -> bool) {
        if let Some(folder) = self.journal.set_aside_folder() {
            for id in self.snapshot_ids().into_iter().filter(|id| !is_kept(id)) {
                if let Some(bytes) = self.bytes_in_record(id) {
                    set_aside::keep(folder, &format!("save-{}", id.0), &bytes);
                }
            }
            let snapshots = self.snapshots.lock();
            let kept = snapshots.by_id.iter().filter(|(id, _)| is_kept(id));
            match self.staging.set_aside(kept.map(|(_, it)| &it.retained), folder) {
                Ok(()) => set_aside::finish(folder),
                Err(error) => {
                    tracing::error!("cannot move files into {}: {error}", folder.display());
                    self.staging.keep_all_found();
                }
            }
        }
        for id in self.snapshot_ids().into_iter().filter(|id| !is_kept(id)) {
            self.drop_snapshot(id);
        }
    }

    /// The saves that have files beside their records.
    pub fn spooled_snapshots(&self) -> Vec<SnapshotId> {
        let snapshots = self.snapshots.lock();
        snapshots
            .by_id
            .iter()
            .filter(|(_, it)| it.retained.has_spools())
            .map(|(id, _)| *id)
            .collect()
    }

    /// See [`Snapshot::complete_checksums`]. It may take minutes, so a start does not wait for it.
    pub fn complete_checksums(&self, id: SnapshotId) -> io::Result<()> {
        if self.snapshot(id)?.complete_checksums()? {
            self.record_again(id, self.snapshot(id)?);
        }
        Ok(())
    }

    /// See [`Snapshot::into_remains`].
    pub fn keep_as_remains(&self, id: SnapshotId) {
        if let Ok(snapshot) = self.snapshot(id) {
            self.record_again(id, snapshot.into_remains());
        }
    }

    fn record_again(&self, id: SnapshotId, snapshot: Snapshot) {
        // Under the lock, so that the record cannot come back after its deletion.
        let (record, snapshots) = (snapshot.encode(), &mut *self.snapshots.lock());
        snapshots.evict(id);
        let Some(recorded) = snapshots.by_id.get_mut(&id) else { return };
        recorded.resident = Some((snapshot, record.len()));
        snapshots.resident_bytes += record.len();
        let spooled = recorded.retained.has_spools();
        self.journal.append([Write::PutSnapshot { id: id.0, spooled, record }]);
        let snapshots = self.snapshots.clone();
        self.journal.afterwards(move || snapshots.lock().evict(id));
    }

    /// A small save's, which are nowhere else. An edit's are given without what it left unchanged.
    fn bytes_in_record(&self, id: SnapshotId) -> Option<Vec<u8>> {
        let has_spools = self.snapshots.lock().by_id.get(&id)?.retained.has_spools();
        let snapshot = self.snapshot(id).ok().filter(|_| !has_spools)?;
        let pieces = snapshot.read(0, snapshot.len()).ok()?.into_iter();
        Some(
            pieces
                .flat_map(|it| if let Piece::Bytes(bytes) = it { bytes } else { Bytes::new() })
                .collect(),
        )
    }

    fn read_back(&self, id: SnapshotId) -> io::Result<Snapshot> {
        self.staging.decode(&self.journal.snapshot(id.0)?)
    }
}

/// Whether the disk has altered or lost what was to be read, or cannot read it.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData || Errno::from_io_error(error) == Some(Errno::IO)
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
    use std::fs;
    use std::path::Path;

    use super::*;

    fn start(data: &Path) -> Staged {
        let staging = Arc::new(Staging::open(&data.join("staging")).unwrap());
        let journal = Journal::open(data, staging.clone()).unwrap();
        let staged = Staged::load(staging, journal).unwrap();
        staged.drop_all_but(|_| true);
        staged.staging.finish_recovery().unwrap();
        staged
    }

    fn stop(staged: Staged) {
        staged.journal.close();
        let journal = Arc::downgrade(&staged.journal);
        drop(staged);
        while journal.strong_count() > 0 {
            std::thread::yield_now();
        }
    }

    #[test]
    fn d40_drafts_that_linger_after_their_saves_leave_the_next_its_place_in_the_journal() {
        let data = tempfile::tempdir().unwrap();
        let staged = start(data.path());
        let drafts =
            Vec::from_iter((1..30).map(|id| staged.staging.draft(id, &Snapshot::default())));
        for draft in &drafts {
            assert_eq!(draft.accept(0, &[1; 100_000]).unwrap(), rushes_staging::Spooling::Soon);
            staged.record(&draft.clone().into()).unwrap();
        }
    }

    #[test]
    fn a_save_that_cannot_be_read_at_the_start_keeps_the_rest_of_its_bytes() {
        let data = tempfile::tempdir().unwrap();
        let staged = start(data.path());
        let draft = staged.staging.draft(1, &Snapshot::default());
        draft.write(0, &[1; 2 << 20]).unwrap();
        draft.snapshot().unwrap();
        draft.write(0, &[2; 1 << 20]).unwrap();
        staged.record(&draft.into()).unwrap();
        stop(staged);

        fs::remove_file(data.path().join("staging/1-1.spool")).unwrap();
        assert!(start(data.path()).snapshot(SnapshotId(0)).is_err());
        assert!(data.path().join("staging/1-0.spool").exists());
    }

    #[test]
    fn a_save_whose_commit_was_last_and_is_damaged_is_set_aside() {
        let damages: [fn(&mut [u8]); 4] = [
            |frame| frame[0] ^= 1,
            |frame| frame[40] ^= 1,
            |frame| frame[..24].fill(0),
            |frame_and_later| frame_and_later.fill(0),
        ];
        for damage in damages {
            let data = tempfile::tempdir().unwrap();
            let (log_path, aside) =
                (data.path().join("queue.log1"), data.path().join(set_aside::FOLDER));
            let staged = start(data.path());
            let mut logs = Vec::new();
            for id in [1, 2] {
                let draft = staged.staging.draft(id, &Snapshot::default());
                draft.write(0, &vec![id as u8; 1 << 20]).unwrap();
                staged.record(&draft.into()).unwrap();
                staged.journal.durable_blocking(staged.journal.mark());
                logs.push(fs::read(&log_path).unwrap());
            }
            stop(staged);
            assert!(!aside.exists());

            let mut log = logs.pop().unwrap();
            let last_frame = log.iter().zip(&logs[0]).position(|(now, was)| now != was).unwrap();
            damage(&mut log[last_frame..]);
            fs::write(&log_path, &log).unwrap();
            for _restart in 0..2 {
                let staged = start(data.path());
                assert!(staged.snapshot(SnapshotId(0)).unwrap().read(0, 1).is_ok());
                assert!(fs::read(aside.join("3/2-0.spool")).unwrap() == vec![2; 1 << 20]);
                assert!(fs::read(aside.join("3/log")).unwrap() == log);
                assert_eq!(fs::read_dir(&aside).unwrap().count(), 1);
                stop(staged);
            }
        }
    }
}
