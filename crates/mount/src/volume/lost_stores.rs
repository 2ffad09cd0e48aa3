//! Writable mappings that a crash has ended.
//!
//! No program hears that a write-back has failed, unless it syncs. So the kernel is made to drop their
//! pages at once: those that were stored to are kept as an unfinished save, and the next touch gives SIGBUS.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use rushes_drive::{DraftId, NodeId};
use rushes_staging::{Draft, Snapshot};

use super::{Locked, Volume};
use crate::takeover::Held;

#[derive(Default)]
pub(super) struct LostStores {
    /// By lost handle that could write, until its inode's pages are dropped.
    by_handle: HashMap<u64, u64>,
    by_inode: Mutex<HashMap<u64, Mapped>>,
}

struct Mapped {
    node: NodeId,
    /// What the file held at the crash, as far as that was recovered.
    base: Snapshot,
    stored: Option<Draft>,
}

impl Volume {
    /// `carried` go on.
    pub(super) fn expect_lost_stores(
        &self,
        locked: &Locked,
        held: &Held,
        is_carried: impl Fn(u64) -> bool,
    ) -> LostStores {
        let mut lost = LostStores::default();
        for (number, open) in held.handles.iter().filter(|it| it.1.is_writer && !is_carried(*it.0))
        {
            let content = locked.drive.last_content_of(open.node);
            let base =
                content.and_then(|it| self.workstation.bytes_of(&it).ok()).unwrap_or_default();
            lost.by_handle.insert(*number, open.inode);
            lost.by_inode
                .get_mut()
                .insert(open.inode, Mapped { node: open.node, base, stored: None });
        }
        lost
    }

    pub(super) fn end_lost_mappings(self: &Arc<Self>) {
        let Some(past) = self.past.get() else { return };
        for inode in Vec::from_iter(past.lost_stores.by_inode.lock().keys().copied()) {
            let volume = self.clone();
            tokio::spawn(async move {
                volume.kernel().drop_pages(INodeNo(inode)).await;
                tokio::task::spawn_blocking(move || volume.save_lost_stores(inode));
            });
        }
    }

    /// For a write-back through a lost handle, which is refused all the same.
    pub(super) fn keep_lost_stores(&self, number: FileHandle, offset: u64, data: &[u8]) {
        let Some(lost) = self.past.get().map(|it| &it.lost_stores) else { return };
        let new_id = self.workstation.with_drive(|drive, _| drive.new_draft_id());
        let mut all = lost.by_inode.lock();
        let Some(mapped) = lost.by_handle.get(&number.0).and_then(|it| all.get_mut(it)) else {
            return;
        };
        let Mapped { base, stored, .. } = mapped;
        let draft = stored.get_or_insert_with(|| self.workstation.loose_draft(new_id, base));
        if let Err(error) = draft.write(offset, data) {
            tracing::error!("stores through a mapping cannot be kept: {error}");
        }
    }

    /// It blocks.
    fn save_lost_stores(&self, inode: u64) {
        let mapped = self.past.get().and_then(|it| it.lost_stores.by_inode.lock().remove(&inode));
        let Some(Mapped { node, stored: Some(draft), .. }) = mapped else { return };
        match draft.snapshot().and_then(|it| self.workstation.stage(DraftId(draft.id()), &it)) {
            Ok(content) => {
                self.workstation.with_drive(|drive, now| drive.keep_lost_stores(now, node, content))
            }
            Err(error) => tracing::error!("stores through a mapping cannot be kept: {error}"),
        }
        self.workstation.commit_blocking();
    }
}
