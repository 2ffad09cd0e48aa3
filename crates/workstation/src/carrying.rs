//! Drafts that pass from one process to the next, when a mount is restarted under their writers.
//!
//! A draft's bytes go as a snapshot that no save refers to, so a start that is given none drops it.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use rushes_drive::{Content, DraftId, Drive};
use rushes_staging::{Draft, Snapshot};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Workstation;
use crate::local::Local;
use crate::publish::freeing;

/// Every request waits meanwhile.
const MAX_LAST_SYNC: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarriedDraft {
    id: DraftId,
    state: ByteBuf,
    content: Content,
}

/// A draft's bytes, ready to be carried. They are dropped with this.
pub struct PackedBytes {
    workstation: Workstation,
    draft: Draft,
    revision: u64,
    content: Content,
}

impl Workstation {
    /// `None` if some of them are only in the store, under a hold that ends with this process. It blocks.
    pub fn pack(&self, draft: &Draft) -> io::Result<Option<PackedBytes>> {
        let (id, revision) = (DraftId(draft.id()), draft.revision());
        if !freeing::freed_roots(&self.0, id).is_empty() {
            return Ok(None);
        }
        let content = self.stage(id, &draft.snapshot()?)?;
        Ok(Some(PackedBytes { workstation: self.clone(), draft: draft.clone(), revision, content }))
    }

    /// One that the drive does not know. Its bytes go with it, unless they are [staged](Self::stage).
    pub fn loose_draft(&self, id: DraftId, base: &Snapshot) -> Draft {
        self.0.local.staged.staging.draft(id.0, base)
    }

    /// Runs `then` soon after all that the drive has been told is on the disk.
    pub fn once_durable(&self, then: impl FnOnce() + Send + 'static) {
        self.0.local.journal.afterwards(then);
    }

    /// Whether all that the drive has been told has reached the disk. Call it inside
    /// [`Self::with_drive`], so that it is told nothing more.
    pub fn sync_for_successor(&self) -> bool {
        let (journal, (done, is_done)) = (self.0.local.journal.clone(), mpsc::channel());
        let sync = move || {
            journal.durable_blocking(journal.mark());
            done.send(()).ok();
        };
        std::thread::Builder::new().spawn(sync).is_ok()
            && is_done.recv_timeout(MAX_LAST_SYNC).is_ok()
    }
}

impl PackedBytes {
    /// `None` if the draft has changed since, or cannot be carried.
    pub fn carry(&self, drive: &Drive) -> Option<CarriedDraft> {
        let id = DraftId(self.draft.id());
        let state = drive.carry(id).filter(|_| self.draft.revision() == self.revision)?;
        Some(CarriedDraft { id, state: state.into(), content: self.content.clone() })
    }
}

impl Drop for PackedBytes {
    fn drop(&mut self) {
        if let Content::Staged { snapshot, .. } = self.content {
            self.workstation.0.local.staged.drop_snapshot(snapshot);
        }
    }
}

impl Local {
    /// Before the other drafts are recovered.
    pub(crate) fn take_up(&self, CarriedDraft { id, state, content }: &CarriedDraft) {
        let fill = |id: DraftId| {
            let draft = self.staged.staging.draft(id.0, &Default::default());
            // As changes, so that a crash finds them.
            let bytes = self.bytes_of(content)?;
            draft.copy_from(&bytes, 0, 0, bytes.len()).map(|_| self.staged.add_draft(draft))
        };
        if let Err(error) = self.with_drive(|drive, _| drive.take_up(*id, state, fill)) {
            tracing::error!("a file that is being written is lost to its program: {error}");
        }
    }
}
